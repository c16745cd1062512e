"""The Debian package, unpacked outside the checkout and run by a user who is not root."""

import os
import pwd
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, REPOSITORY_ROOT, wait_until


@pytest.fixture(scope="module")
def package_root():
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:  # TMPDIR may be mounted with noexec.
        os.chmod(directory, 0o755)
        subprocess.check_call(["cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory])
        root = Path(directory) / "root"
        subprocess.run(["dpkg", "--extract", next(Path(directory).glob("*.deb")), root], check=True)
        yield root


@pytest.fixture
def demo(package_root):
    """Returns the running demo and its TMPDIR."""
    with tempfile.TemporaryDirectory() as directory:
        credentials = {}
        if os.geteuid() == 0:
            credentials = {"user": "nobody", "group": pwd.getpwnam("nobody").pw_gid, "extra_groups": []}
            shutil.chown(directory, "nobody")
        environment = {"PATH": f"{package_root}/usr/bin:/usr/bin:/bin", "TMPDIR": directory}
        with subprocess.Popen(["sidewinder", "demo"], env=environment, cwd="/", stdout=subprocess.PIPE,
                              text=True, start_new_session=True, **credentials) as process:
            yield process, directory
            process.terminate()


def is_cleaned_up(directory):
    command_lines = subprocess.check_output(["ps", "-ewwo", "args"])
    return not os.listdir(directory) and directory.encode() not in command_lines


def test_demo_shows_ejection_and_cleans_up(demo):
    process, directory = demo
    output = process.communicate(timeout=300)[0]
    assert process.returncode == 0, output
    for expected_text in ("replica_ejected vol0 on server0", "replica_rejoined", "Longest guest wait"):
        assert expected_text in output
    assert is_cleaned_up(directory)


@pytest.mark.parametrize("signal_number, trigger", [
    (signal.SIGINT, "cluster up"), (signal.SIGINT, "replica_ejected"), (signal.SIGKILL, "replica_ejected")])
def test_interrupted_demo_cleans_up(demo, signal_number, trigger):
    process, directory = demo
    assert any(trigger in line for line in process.stdout)
    assert not is_cleaned_up(directory)
    os.killpg(process.pid, signal_number)
    assert process.wait(timeout=120) != 0
    wait_until(lambda: is_cleaned_up(directory), timeout=0 if signal_number == signal.SIGINT else 60)


@pytest.mark.parametrize("role", ["host", "server", "controller", "admin"])
def test_example_config_lacks_only_certificates(package_root, tmp_path, role):
    text = (package_root / f"usr/share/sidewinder/examples/{role}.toml").read_text()
    config_file = tmp_path / "config.toml"
    config_file.write_text(text.replace("/etc/sidewinder", str(tmp_path)))
    command = [package_root / "usr/bin/sidewinder", "status" if role == "admin" else role,
               "--config", config_file]
    assert ".crt: No such file" in subprocess.run(command, capture_output=True, text=True, timeout=60).stderr


def test_package_has_the_version_of_its_program(package_root):
    package_path = next(package_root.parent.glob("*.deb"))
    version = subprocess.check_output(["dpkg-deb", "--field", package_path, "Version"], text=True)
    version_line = subprocess.check_output([package_root / "usr/bin/sidewinder", "--version"], text=True)
    assert version_line == f"sidewinder {version}"


def test_package_has_units_and_completion(package_root):
    for role in ("host", "server", "controller"):
        unit = (package_root / f"usr/lib/systemd/system/sidewinder-{role}.service").read_text()
        assert f"ExecStart=sidewinder {role} --config /etc/sidewinder/{role}.toml\n" in unit
    assert "ok-to-stop" in (package_root / "usr/share/bash-completion/completions/sidewinder").read_text()


def test_only_the_kernel_nbd_package_grants_capabilities(package_root, tmp_path):
    for path in (package_root / "usr/lib/systemd").rglob("*.*"):
        assert "Capabilit" not in path.read_text() and "\nUser=sidewinder\n" in path.read_text()
    assert not (package_root / "usr/lib/modules-load.d").exists()

    subprocess.run([REPOSITORY_ROOT / "packaging/kernel_nbd/create_package.sh",
                    package_root / "usr/bin/sidewinder", tmp_path], check=True)
    subprocess.run(["dpkg", "--extract", *tmp_path.glob("sidewinder-kernel-nbd_*.deb"), tmp_path], check=True)
    for pattern, expected_text in (("systemd/system/sidewinder-host.service.d/*.conf", "=CAP_SYS_ADMIN "),
                                   ("modules-load.d/*.conf", "\nnbd\n"), ("udev/rules.d/*.rules", "nbd*")):
        (path,) = (tmp_path / "usr/lib").glob(pattern)
        assert expected_text in path.read_text()


def test_host_unit_stops_after_libvirt_guests(package_root):
    unit = (package_root / "usr/lib/systemd/system/sidewinder-host.service").read_text()
    (later_units,) = re.findall("^Before=(.*)", unit.partition("[Service]")[0], re.MULTILINE)
    assert {"libvirtd.service", "libvirt-guests.service"} <= set(later_units.split())


def test_package_has_libvirt_hook(package_root):
    program = os.readlink(package_root / "etc/libvirt/hooks/qemu.d/sidewinder")
    assert "before a hot plug" in subprocess.check_output([f"{package_root}{program}", "--help"], text=True)


def test_installation_without_the_package_has_libvirt_hook(tmp_path):
    subprocess.check_call(["cmake", "--install", BUILD_DIRECTORY, "--strip"],
                          env={**os.environ, "DESTDIR": tmp_path})
    program = os.readlink(tmp_path / "etc/libvirt/hooks/qemu.d/sidewinder")
    assert (tmp_path / program.lstrip("/")).is_file()


def test_installation_lets_libvirt_guests_open_sockets(package_root, tmp_path):
    for package in ("apparmor", "libvirt-daemon-system"):
        subprocess.run(["apt-get", "-qq", "download", package], cwd=tmp_path, check=True)
        subprocess.run(["dpkg", "--extract", next(tmp_path.glob(f"{package}_*.deb")), tmp_path], check=True)
    subprocess.run(["dpkg", "--control", next(package_root.parent.glob("*.deb")), tmp_path], check=True)
    (tmp_path / "adduser").symlink_to("/bin/true")
    for _ in range(2):
        subprocess.run(["sh", tmp_path / "postinst", "configure"], check=True,
                       env={"DPKG_ROOT": tmp_path, "PATH": f"{tmp_path}:/usr/bin"})
    rule_file = tmp_path / "etc/apparmor.d/local/abstractions/libvirt-qemu"
    assert rule_file.read_text().count("include") == 1
    rule_file.write_text(rule_file.read_text().replace("/usr/", f"{package_root}/usr/"))
    parser = shutil.copy(tmp_path / "sbin/apparmor_parser", package_root.parent)
    rules = subprocess.check_output([parser, "--skip-kernel-load", "--skip-cache", "--debug", "--base", ".",
                                     "libvirt/TEMPLATE.qemu"], cwd=tmp_path / "etc/apparmor.d", text=True)
    assert re.search(r"Mode:\s+r?wr?a:.*/run/sidewinder/sockets/\*\.\{nbd,vhost\}", rules)
