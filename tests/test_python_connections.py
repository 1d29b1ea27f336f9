"""The Python client's connections: forks, renewed certificates, names, and links that die in silence."""

import asyncio
import contextlib
import shutil
import socket
import subprocess
import sys
import threading
import time

import grpc
import pytest
from scripted_gateway import ScriptedGateway

from genpin import Client, Refused, Request, _gateways, _names
from harness.program import ROOT, genpin, wait_until

FORKING_SERVER = """
import gc, os, signal, sys
sys.path.insert(0, sys.argv[1])
from genpin import Client, Request
address, before, whose = sys.argv[2:]
client = Client(address)
if before != "made":
    client.get(Request([1]))
if before == "freed":
    client.close()
    del client
    gc.collect()
if os.fork() == 0:
    signal.alarm(20)
    try:
        with client if whose == "inherited" else Client(address) as mine:
            print(mine.get(Request([2])).item_ids, flush=True)
    except RuntimeError as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
os._exit(0)
"""


@pytest.fixture
def server():
    gateway = ScriptedGateway()
    yield gateway
    gateway.server.stop(None)


@pytest.mark.parametrize(
    ("before", "whose", "outcome"),
    [
        ("made", "inherited", "[2]"),
        ("made", "own", "[2]"),
        ("freed", "own", "was forked"),
        ("used", "inherited", "was forked"),
        ("used", "own", "was forked"),
    ],
)
def test_a_forked_worker_gets_an_answer_or_the_reason(server, before, whose, outcome):
    command = [sys.executable, "-c", FORKING_SERVER, ROOT / "python/src", server.address, before, whose]
    assert outcome in subprocess.run(command, capture_output=True, text=True, timeout=60).stdout


@pytest.fixture
def certs(tmp_path):
    genpin("certs", "--out", tmp_path / "certs", "--client-certificates")
    shutil.copytree(tmp_path / "certs/client", tmp_path / "mine")
    return tmp_path / "certs"


def renew(certs, days):
    """Gives the client a certificate that is valid between these days from now."""
    start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + 86400 * day)) for day in days)
    signer = ["-CA", certs / "authority/client/cert.pem", "-CAkey", certs / "authority/client/key.pem"]
    files = ["-in", certs / "client/cert.pem", "-out", certs.parent / "mine/cert.pem"]
    subprocess.run(["openssl", "x509", *files, *signer, "-not_before", start, "-not_after", end], check=True)


def chosen(gateways, tried=()):
    with gateways.borrow(tried) as gateway:
        return gateway


@pytest.mark.parametrize(("days", "taken"), [((-1, 1), True), ((1, 2), False), ((-2, -1), False)])
def test_a_renewed_certificate_is_taken_only_while_it_is_valid(certs, monkeypatch, days, taken):
    monkeypatch.setattr(_gateways, "REFRESH_SECONDS", 0)
    gateways = _gateways.Gateways(grpc, "127.0.0.1:1", certs.parent / "mine")
    before = chosen(gateways)
    renew(certs, days)
    assert (chosen(gateways) is not before) == taken


def test_an_authority_that_is_not_valid_yet_is_not_taken(certs, monkeypatch):
    monkeypatch.setattr(_gateways, "REFRESH_SECONDS", 0)
    gateways = _gateways.Gateways(grpc, "127.0.0.1:1", certs.parent / "mine")
    before = chosen(gateways)
    files = ["-in", certs / "client/ca.pem", "-out", certs.parent / "mine/ca.pem"]
    dates = ["-not_before", "20900101000000Z", "-not_after", "20910101000000Z"]
    subprocess.run(
        ["openssl", "x509", *files, "-key", certs / "authority/cluster/key.pem", *dates], check=True
    )
    assert chosen(gateways) is before


def test_a_renewal_closes_no_channel_under_an_open_call(certs, monkeypatch):
    monkeypatch.setattr(_gateways, "REFRESH_SECONDS", 0)
    closed = []
    monkeypatch.setattr(_gateways.Gateway, "close_soon", lambda gateway: closed.append(gateway))

    async def main():
        gateways = _gateways.Gateways(grpc.aio, "127.0.0.1:1", certs.parent / "mine")
        with gateways.borrow([]) as old:
            renew(certs, (-1, 1))
            assert old not in [chosen(gateways) for _ in range(3)]
            assert closed == []
        chosen(gateways)
        assert closed == [old]

    asyncio.run(main())


def test_retries_go_to_the_name_and_not_to_addresses_that_have_failed(monkeypatch):
    addresses = {"127.0.0.2:1", "127.0.0.3:1"}
    monkeypatch.setattr(_names, "_look_up", lambda host, port: frozenset(addresses))
    monkeypatch.setattr(_names, "LOOK_UP_SECONDS", 1000)
    monkeypatch.setattr(_gateways, "REST_SECONDS", 1000)
    gateways = _gateways.Gateways(grpc, "localhost:1", None)
    wait_until(lambda: not chosen(gateways).reserve, "the first look-up")
    for _ in addresses:
        gateways.failed(chosen(gateways))
    reserve = chosen(gateways)
    assert reserve.reserve and chosen(gateways, [reserve]) is reserve
    gateways.failed(reserve, silent=True)
    assert not chosen(gateways).reserve
    addresses.add("127.0.0.4:1")
    gateways.failed(reserve)
    wait_until(lambda: not chosen(gateways).reserve, "a failure to bring the look-up forward")


def test_a_name_that_is_not_answered_delays_no_other(monkeypatch):
    ended = threading.Event()

    def look_up(host, port):
        return frozenset() if host == "silent" and ended.wait() else frozenset(["127.0.0.2:1"])

    monkeypatch.setattr(_names, "_look_up", look_up)
    names = _names.Names(["silent:1", "sound:1"])
    names.start()
    try:
        wait_until(lambda: names.addresses["sound:1"], "the other name")
    finally:
        ended.set()


class ForgetfulProxy:
    """After `forget`, it swallows the bytes of the connections that were open, and carries new ones."""

    def __init__(self, address):
        self.listener, self.sockets, self.forgotten = socket.create_server(("127.0.0.1", 0)), [], []
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, args=address.split(":"), daemon=True).start()

    def forget(self):
        self.forgotten = list(self.sockets)

    def accept(self, host, port):
        while True:
            pair = [self.listener.accept()[0], socket.create_connection((host, int(port)))]
            self.sockets += pair
            for ends in (pair, pair[::-1]):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if source not in self.forgotten:
                    sink.sendall(data)


def test_a_connection_that_died_in_silence_is_replaced(server):
    proxy = ForgetfulProxy(server.address)

    def answered():
        with contextlib.suppress(Refused):
            return client.get(Request([1]))

    with Client(proxy.address) as client:
        wait_until(answered, "an answer")
        proxy.forget()
        wait_until(answered, "a new connection", timeout=45)
