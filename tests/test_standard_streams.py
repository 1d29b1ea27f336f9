"""A command that cannot read all its input, or write all its output, does not succeed."""

import array
import fcntl
import os
import socket
import struct
import subprocess
import termios

from harness import program


def start(cluster, *args, **streams):
    command = [program.GENPIN, *args, "--cluster", cluster.directory]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=program.ENVIRONMENT, **streams)


def wait_until_read(descriptor):
    def unread():
        fcntl.ioctl(descriptor, termios.FIONREAD, count := array.array("i", [0]))
        return count[0]

    program.wait_until(lambda: unread() == 0, "the command to read its input")


def test_a_takedown_list_is_read_whole_or_refused(start_cluster):
    cluster = start_cluster(1, 1)
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as reader,
    ):
        with server.accept()[0] as writer:
            writer.sendall(b"1818\n181")
            command = start(cluster, "takedown", "add", stdin=reader)
            wait_until_read(reader)
            writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        assert "cannot read standard input" in program.finish(command, check=False).stderr

    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    os.write(writer, b"7\n181")
    command = start(cluster, "takedown", "add", stdin=reader)
    wait_until_read(reader)
    os.write(writer, b"9\n")
    os.close(writer)
    os.close(reader)
    program.finish(command)
    assert "one id or several" in cluster.run("takedown add", "1,234,567", check=False).stderr
    assert cluster.run("takedown list").stdout.split() == ["7", "1819"]


def test_output_that_cannot_be_written_fails_the_command(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.takedown("add", range(100_000))
    for args in (["takedown", "list"], ["status", "--json"]):
        with open("/dev/full", "w") as full:
            done = program.finish(start(cluster, *args, stdout=full), check=False)
        assert done.returncode == 1 and "No space left on device" in done.stderr
    closed = start(cluster, "takedown", "list", preexec_fn=lambda: os.close(1))
    assert program.finish(closed, check=False).returncode == 1

    reader, writer = os.pipe2(os.O_CLOEXEC)
    os.set_blocking(writer, False)
    command = start(cluster, "takedown", "list", stdout=writer)
    os.close(writer)
    with open(reader) as lines:
        assert len(lines.readlines()) == 100_000
    program.finish(command)
