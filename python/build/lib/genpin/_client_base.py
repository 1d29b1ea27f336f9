"""How both clients are made."""

import json
from collections.abc import Sequence
from os import PathLike
from pathlib import Path
from typing import Any, ClassVar, TypeVar

from genpin._exchange import MAX_TIMEOUT
from genpin._gateways import Gateways

Self = TypeVar("Self", bound="ClientBase")


class ClientBase:
    _api: ClassVar[Any]  # the module grpc or grpc.aio

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        tls_dir: str | PathLike[str] | None = None,
        timeout: float = MAX_TIMEOUT,
    ) -> None:
        """`gateways` are host:port addresses, in a list or joined by commas.

        `tls_dir` holds ca.pem, and cert.pem and key.pem if the client has a certificate.
        `timeout` is in seconds, and covers all retries.
        """
        if not 0 < timeout <= MAX_TIMEOUT:
            raise ValueError(f"timeout is {timeout}, but must be above 0 and at most {MAX_TIMEOUT} seconds")
        self._timeout = timeout
        self._gateways = Gateways(self._api, gateways, tls_dir)

    @classmethod
    def local(cls: type[Self], directory: str | PathLike[str], *, timeout: float = MAX_TIMEOUT) -> Self:
        """Connects to the cluster that `genpin cluster up --dir DIRECTORY` started."""
        cluster = json.loads((Path(directory) / "cluster.json").read_text())
        gateways = [node["grpc"] for node in cluster["nodes"] if node["role"] == "gateway"]
        tls_dir = Path(cluster["certs"]) / "client" if cluster.get("certs") else None
        return cls(gateways, tls_dir=tls_dir, timeout=timeout)
