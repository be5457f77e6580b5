"""Programs, threads and child processes with bounded waits."""

import ast
import contextlib
import errno
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from harness.environment import SetupError

# The exit status of a program that `run_program` has killed.
TIMEOUT_STATUS = 137


def poll_until(predicate, timeout, interval=0.2):
    """Returns the first true result of `predicate`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def wait_until(predicate, timeout, description, interval=0.1):
    """Returns the first true result of `predicate`, or raises SetupError."""
    if not (result := poll_until(predicate, timeout, interval)):
        raise SetupError(f"timeout of {timeout} s while waiting for {description}")
    return result


def poll_while_progressing(predicate, read_progress, timeout=60):
    """Like `poll_until`, but `timeout` restarts as long as the result of `read_progress` changes."""
    while True:
        progress = read_progress()
        if (result := poll_until(predicate, timeout)) or read_progress() == progress:
            return result


def run_program(*arguments, check=True, timeout=120):
    """Returns the CompletedProcess. Its output goes through files, because a daemon would keep a pipe open."""
    command = list(map(str, arguments))
    with tempfile.TemporaryFile("w+", errors="replace") as stdout, tempfile.TemporaryFile("w+") as stderr:
        timeout_command = ["timeout", "--signal=KILL", str(timeout), *command]
        status = subprocess.call(timeout_command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr)
        stdout.seek(0)
        stderr.seek(0)
        result = subprocess.CompletedProcess(
            command, 128 - status if status < 0 else status, stdout.read(), stderr.read()
        )
    if check and result.returncode != 0:
        raise SetupError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr.strip()}")
    return result


def run_shell(command, timeout=60):
    """Returns the exit status and the output."""
    result = run_program("bash", "-c", command, check=False, timeout=timeout)
    return result.returncode, (result.stdout + result.stderr).strip()


def is_running(pid):
    """The main thread can be a zombie while other threads still hold the sockets."""
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def is_stopped(pid):
    """Returns whether SIGSTOP has taken effect. A thread that waits in the kernel stops when its call returns."""
    states = set()
    with contextlib.suppress(OSError):
        states = {path.read_text().rsplit(")", 1)[1].split()[0] for path in Path(f"/proc/{pid}/task").glob("*/stat")}
    return "T" in states and "R" not in states


def signal_processes(signal_number, pids):
    """With SIGSTOP, it waits until the processes have stopped. Their other threads run until one has got the signal."""
    for pid in pids:
        os.kill(pid, signal_number)
    if signal_number == signal.SIGSTOP:
        wait_until(lambda: all(map(is_stopped, filter(is_running, pids))), 60, f"the stop of {pids}", interval=0.001)


class Call(threading.Thread):
    """Runs function(*arguments) in a thread, so that the caller can bound the wait."""

    def __init__(self, function, *arguments):
        super().__init__(daemon=True)
        self.function, self.arguments, self.result, self.error, self.seconds = function, arguments, None, None, None
        self.start()

    def run(self):
        start_time = time.monotonic()
        try:
            self.result = self.function(*self.arguments)
        except Exception as error:  # noqa: BLE001 - The caller examines it.
            self.error = error
        self.seconds = time.monotonic() - start_time

    def wait_for_end(self, timeout):
        self.join(timeout)
        return not self.is_alive()

    def describe_outcome(self):
        if self.is_alive():
            return "still blocked"
        outcome = f"failed with {self.error!r}" if self.error else f"returned {self.result!r}"
        return f"{outcome} after {self.seconds:.2f} s"


def call_with_timeout(function, timeout):
    """Returns the result of `function`, its exception, or a TimeoutError after `timeout` seconds."""
    call = Call(function)
    if not call.wait_for_end(timeout):
        return TimeoutError(f"no result after {timeout} s")
    return call.error or call.result


def start_process(function, *arguments):
    """Runs function(*arguments) in a child process, whose result is ignored. Returns its PID."""
    if (pid := os.fork()) == 0:
        try:
            function(*arguments)
        finally:
            os._exit(0)
    return pid


def start_forked_call(function):
    """Runs `function` in a child process, so that later commands do not inherit its descriptors."""

    def call_function():
        try:
            function()
        except OSError as error:
            os._exit(error.errno)

    process = multiprocessing.get_context("fork").Process(target=call_function, daemon=True)
    process.start()
    return process


def wait_for_forked_call(process, timeout):
    """Returns "ok", "timeout" or the name of the errno. A call that times out is killed."""
    if not poll_until(lambda: process.exitcode is not None, timeout, 0.01):
        process.kill()
        return "timeout"
    return errno.errorcode[process.exitcode] if process.exitcode else "ok"


def run_forked_call(function, timeout):
    return wait_for_forked_call(start_forked_call(function), timeout)


class Worker:
    """A process that evaluates expressions, so that no descriptor on a paused mount is inherited by the commands."""

    SOURCE = """import os, sys
for line in sys.stdin:
    try:
        result = eval(line)
    except OSError as error:
        result = repr(error)
    print(repr(result), flush=True)
"""

    def __init__(self):
        command = [sys.executable, "-c", self.SOURCE]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_expression(self, expression):
        self.process.stdin.write(expression + "\n")
        self.process.stdin.flush()

    def receive_result(self, timeout=30):
        line = call_with_timeout(self.process.stdout.readline, timeout)
        return ast.literal_eval(line) if isinstance(line, str) else line

    def evaluate_expression(self, expression, timeout=30):
        self.send_expression(expression)
        return self.receive_result(timeout)
