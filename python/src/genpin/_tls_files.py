"""Follows a directory of TLS files that may be replaced at any time."""

import contextlib
import ssl
import time
from pathlib import Path


def _shake_hands(certificate: Path, key: Path) -> None:
    """With itself, in memory. So OpenSSL judges the key and the dates, as a gateway's would."""
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    server.verify_mode, server.verify_flags = ssl.CERT_REQUIRED, ssl.VERIFY_X509_PARTIAL_CHAIN
    server.load_verify_locations(certificate)
    for context in (server, client):
        context.load_cert_chain(certificate, key, password="")
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    for side in [client.wrap_bio(back, there), server.wrap_bio(there, back, server_side=True)] * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()


def _check_authorities(file: Path) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(file)
    dates = [
        [ssl.cert_time_to_seconds(str(root[key])) for key in ("notBefore", "notAfter")]
        for root in context.get_ca_certs()
    ]
    if dates and not any(start <= time.time() <= end for start, end in dates):
        raise ssl.SSLError("no authority is valid now")


class TlsFiles:
    """`pems` has the authorities, and then the key and the certificate if there is one."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.pems = self._read()

    def reread(self) -> bool:
        """Whether they have changed. Files that are of no use now, or a lost certificate, are no change."""
        with contextlib.suppress(OSError):  # which includes SSLError
            pems = self._read()
            if pems != self.pems and len(pems) >= len(self.pems):
                _check_authorities(self._directory / "ca.pem")
                if len(pems) > 1:
                    _shake_hands(self._directory / "cert.pem", self._directory / "key.pem")
                if self._read() == pems:
                    self.pems = pems
                    return True
        return False

    def _read(self) -> list[bytes]:
        identity = ["key.pem", "cert.pem"] if (self._directory / "cert.pem").exists() else []
        return [(self._directory / name).read_bytes() for name in ["ca.pem", *identity]]
