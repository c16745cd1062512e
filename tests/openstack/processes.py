"""Starts the programs of the test cloud. They end with the sandbox's PID namespace."""

import shlex
import socket
import subprocess
from pathlib import Path

from harness import wait_until

LOG_DIRECTORY = Path("/output/logs")
# Every wait ends as soon as its condition holds, so this only has to suffice on two busy cores.
TIMEOUT_SECONDS = 600


def switch_user(user):
    """Returns a command prefix."""
    return ["setpriv", "--reuid", user, "--regid", user, "--init-groups", "--reset-env"]


def call_main(module, program_name):
    """Returns the command of a service whose Debian package would need systemd and debconf."""
    return ["python3", "-c", f"import sys; sys.argv[0] = {program_name!r}; from {module} import main; main()"]


def start_process(log_name, *command):
    with open(LOG_DIRECTORY / f"{log_name}.log", "a") as log_file:
        return subprocess.Popen([str(word) for word in command], stdin=subprocess.DEVNULL, stdout=log_file,
                                stderr=log_file, cwd="/", start_new_session=True)


def run_script(log_name, script, prefix=()):
    status = start_process(log_name, *prefix, "bash", "-ec", script).wait(TIMEOUT_SECONDS)
    assert status == 0, f"{shlex.quote(script)} returned {status}; see logs/{log_name}.log"


def wait_for_port(process, port, address="127.0.0.1"):
    def is_listening():
        assert process.poll() is None, f"{process.args} has exited"
        with socket.socket() as connection:
            return connection.connect_ex((address, port)) == 0

    wait_until(is_listening, f"{process.args} listens on port {port}", TIMEOUT_SECONDS)
