"""The S3 store follows the settings that other S3 tools do."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness import program

KEYS = {"Version": 1, "AccessKeyId": "team-key", "SecretAccessKey": "secret"}


@pytest.fixture
def first_request(tmp_path):
    """Starts a controller, and returns what it sends first. {} in a setting stands for the server's URL."""
    seen = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            seen.append((self.path, self.headers.get("Authorization", "")))
            self.send_error(403)

        do_PUT = do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        url = f"http://127.0.0.1:{server.server_port}"

        def run(endpoint, **settings):
            environment = {"HOME": tmp_path, "PATH": "/usr/bin:/bin", "AWS_EC2_METADATA_DISABLED": "true"}
            environment |= {name: value.format(url) for name, value in settings.items()}
            store = f"s3://bucket?endpoint={endpoint.format(url)}"
            command = [program.GENPIN, "controller", "--etcd", url.removeprefix("http://"), "--store", store]
            command += ["--listen", "127.0.0.1:0", "--data-dir", tmp_path / "data"]
            with subprocess.Popen(command, env=environment) as process:
                try:
                    program.wait_until(lambda: seen or process.poll(), "a request", 30)
                finally:
                    process.kill()
            return seen[0]

        yield run
        server.shutdown()


@pytest.mark.parametrize(
    "profile",
    [
        "aws_access_key_id = team-key\naws_secret_access_key = secret",
        f"credential_process = echo '{json.dumps(KEYS)}'",
    ],
    ids=["keys", "process"],
)
def test_a_profile_may_stand_in_the_config_file(first_request, tmp_path, profile):
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/config").write_text(f"[profile team]\n{profile}\n")
    assert "Credential=team-key/" in first_request("{}", AWS_PROFILE="team")[1]


@pytest.mark.parametrize(("endpoint", "target"), [("http://store.invalid",) * 2, ("{}", "")])
def test_a_proxy_is_used_but_not_for_loopback(first_request, endpoint, target):
    assert first_request(endpoint, http_proxy="{}")[0].startswith(f"{target}/bucket")
