"""The packaged AppArmor rules, which the profile of every libvirt guest includes."""

from case_helpers import check_promise, known_bug
from harness import REPOSITORY_ROOT


@known_bug("all guests share one rule, with a wildcard for the volume")
def test_shared_apparmor_rules_admit_no_socket_of_another_volume():
    """Reads the rules, since a test cannot load a profile into the kernel."""
    lines = (REPOSITORY_ROOT / "packaging/apparmor/sidewinder-guest").read_text().splitlines()
    rules = [line for line in lines if line.startswith("/run/sidewinder/") and "*" in line]
    check_promise(not rules, f"rules={rules} match the sockets of all volumes")
