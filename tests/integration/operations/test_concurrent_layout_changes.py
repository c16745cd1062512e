"""Commands whose labels race with those of another change of the same volume."""

from concurrent.futures import ThreadPoolExecutor


def test_resizes_succeed_beside_changes_of_the_limit(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1)
    cluster.create_volume("vol0", "16M")
    for index in range(100):
        with ThreadPoolExecutor() as executor:
            limit = executor.submit(cluster.run, "volume", "limit", "vol0", "--iops", 1000 + index)
            cluster.run("volume", "resize", "vol0", "--size", f"{17 + index}M")
        limit.result()
    assert int(cluster.get_volume("vol0")["size_bytes"]) == 116 << 20
