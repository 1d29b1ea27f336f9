"""The commands of docs/tasks/deploy.md and the Kubernetes manifests, on machines made of namespaces."""

import json
import math
import os
import re
import shutil
import ssl
import subprocess
import urllib.request

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from genpin import Client, Request
from harness.network import Network, isolated
from harness.program import ENVIRONMENT, GENPIN, ROOT, genpin, wait_until

BLOCKS = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/tasks/deploy.md").read_text(), re.DOTALL)
STORE = "s3://example-bucket/genpin"
PATH = {"PATH": f"{GENPIN.parent}:{os.environ['PATH']}"}


def block(word):
    return next(code for code in BLOCKS if word in code)


def replaced(text, replacements):
    pattern = "|".join(map(re.escape, replacements))
    return re.sub(pattern, lambda found: str(replacements[found[0]]), text) if replacements else text


def shell(code, directory, enter=()):
    return subprocess.Popen([*enter, "bash", "-euc", code], cwd=directory, env=ENVIRONMENT | PATH)


@isolated
def test_the_steps_for_separate_machines(exports, tmp_path):
    network = Network(tmp_path, search="example.com")
    (tmp_path / "store").mkdir()
    shutil.copytree(exports[0].directory, tmp_path / "run1")
    exports[0].build_index(1, tmp_path / "run1/index")
    assert shell(block("--host 'etcd-1"), tmp_path).wait() == 0
    here = {STORE: tmp_path / "store", "--shards 64 --replicas 3": "--shards 1 --replicas 1"}
    here |= {"/etc/genpin/tls": "certs/node", "/etc/genpin/etcd-peer": "certs/etcd-peer"}
    *variables, controller, gateway, replica = block("genpin controller").splitlines(keepends=True)
    commands = {f"etcd-{n}": block("me=etcd-1").replace("me=etcd-1", f"me=etcd-{n}") for n in (1, 2, 3)}
    commands |= {"controller-1": controller, "gateway-1": gateway, "replica-1": replica}
    for name, command in commands.items():
        address, enter = network.add_machine(name)
        network.names[f"{name}.example.com"] = [address]
        shell(replaced("".join(variables) + command, here | {"/var/lib": name}), tmp_path, enter)
    _, status, _ = block("genpin publish").splitlines()
    wait_until(lambda: shell(replaced(variables[0] + status, here), tmp_path).wait() == 0, "the cluster")
    assert shell(replaced(variables[0] + block("genpin publish"), here), tmp_path).wait() == 0


class Kubelet:
    """Starts what the manifests say, as far as a container sees it. Volumes are directories."""

    def __init__(self, network, directory, config, claims):
        self.network, self.directory, self.claims = network, directory, claims
        kubectl = "kubectl kustomize deploy/kubernetes | kubectl annotate --local -f - -o json read=yes"
        text = subprocess.check_output(kubectl, shell=True, cwd=ROOT, text=True)
        objects = json.loads("[" + re.sub(r"\n}\n{", "\n},{", text) + "]")
        self.objects = {(each["kind"], each["metadata"]["name"]): each for each in objects}
        self.config = next(each["data"] for each in objects if each["kind"] == "ConfigMap") | config
        recipe = block("kubectl apply")
        assert shell(re.search(r"genpin certs.*?[^\\]\n", recipe, re.DOTALL)[0], directory).wait() == 0
        self.secrets = dict(re.findall(r"secret generic (\S+) --from-file (\S+)", recipe))
        self.probes = []

    def start(self, kind, name, number=0):
        spec, pod_name = self.objects[kind, name]["spec"], f"{name}-{number}"
        pod = spec.get("jobTemplate", {"spec": spec})["spec"]["template"]
        (container,) = pod["spec"]["containers"]
        address, enter = self.network.add_machine(pod_name)
        if service := self.objects.get(("Service", name)):
            assert service["spec"]["selector"].items() <= pod["metadata"]["labels"].items()
            self.network.names.setdefault(f"{name}.default.svc.cluster.local", []).append(address)
        if "serviceName" in spec:
            self.network.names[f"{pod_name}.{spec['serviceName']}.default.svc.cluster.local"] = [address]
        mounts = self.mounts(pod_name, pod["spec"], container)
        fields = {"metadata.name": pod_name, "status.podIP": address, "spec.nodeName": "machine-1"}
        fields |= {"requests.cpu": str(math.ceil(float(container["resources"]["requests"]["cpu"])))}
        fields |= {"metadata.labels['topology.kubernetes.io/zone']": ""}
        env = dict(self.config) if "envFrom" in container else {}
        for each in container["env"]:
            source = next(iter(each.get("valueFrom", {"": {}}).values()))
            field = source.get("fieldPath") or source.get("resource")
            env[each["name"]] = fields[field] if field else replaced(each["value"], mounts)
        words = [*container.get("command", ["genpin"]), *container["args"]]
        command = [
            replaced(word, mounts | {f"$({key})": value for key, value in env.items()}) for word in words
        ]
        ports = {port["name"]: port["containerPort"] for port in container.get("ports", [])}
        host = f"[{address}]" if ":" in address else address
        for get in (container[key]["httpGet"] for key in container if key.endswith("Probe")):
            self.probes.append(
                f"{get.get('scheme', 'http').lower()}://{host}:{ports[get['port']]}{get['path']}"
            )
        return subprocess.Popen([*enter, *command], env=ENVIRONMENT | PATH | env)

    def mounts(self, pod_name, pod, container):
        given = {}
        for volume in pod["volumes"]:
            if "secret" in volume:
                given[volume["name"]] = self.directory / self.secrets[volume["secret"]["secretName"]]
            elif "persistentVolumeClaim" in volume:
                given[volume["name"]] = self.claims[volume["persistentVolumeClaim"]["claimName"]]
        paths = {
            mount["mountPath"]: given.get(mount["name"], self.directory / pod_name / mount["name"])
            for mount in container["volumeMounts"]
        }
        paths = dict(sorted(paths.items(), reverse=True))  # A mount inside another comes first.
        for path in paths.values():
            path.mkdir(parents=True, exist_ok=True)
        return paths


def succeeds(url):
    """As the kubelet probes."""
    try:
        return urllib.request.urlopen(url, timeout=5, context=ssl._create_unverified_context()).status == 200
    except OSError:
        return False


@pytest.mark.skipif(not shutil.which("kubectl"), reason="needs kubectl on PATH")
@pytest.mark.parametrize("prefix", ["10.7.0.0/24", "fd00:7::/64"], ids=["IPv4", "IPv6"])
@isolated
def test_the_manifests_serve_and_publish_each_export_once(exports, tmp_path, prefix):
    network = Network(tmp_path, prefix, "default.svc.cluster.local svc.cluster.local cluster.local")
    store, claim = tmp_path / "store", tmp_path / "exports"
    store.mkdir()
    shutil.copytree(exports[0].directory, claim / "run-1")
    (claim / "latest").symlink_to("run-1")
    (claim / "run-1/position.txt").write_text("3@ab\n5@cd\n")
    ages = pa.table({"item_id": np.load(exports[0].ids)[:1], "age": [12]})
    pq.write_table(ages, claim / "run-1/attributes.parquet")
    claims = {"genpin-exports": claim, "genpin-publish-marks": tmp_path / "marks"}
    kubelet = Kubelet(network, tmp_path, {"STORE": str(store), "SHARDS": "2", "REPLICAS": "1"}, claims)
    subprocess.run(["mount", "--bind", "-o", "ro", claim, claim], check=True)
    assert kubelet.start("CronJob", "genpin-publish", 9).wait() != 0  # as etcd is not there yet
    assert not any((tmp_path / "marks").iterdir())
    index = json.loads((tmp_path / "genpin-publish-9/scratch/index/index.json").read_text())
    assert index["positions"] == {"ab": "3", "cd": "5"} and index["attributes"][0]["name"] == "age"
    subprocess.run(["umount", claim], check=True)
    (claim / "run-1/as_of.txt").write_text("2020-01-01 00:00:00+00\n")
    subprocess.run(["mount", "--bind", "-o", "ro", claim, claim], check=True)
    for kind, name, count in [
        ("StatefulSet", "etcd", 3),
        ("Deployment", "controller", 1),
        ("Deployment", "gateway", 2),
        ("StatefulSet", "replica", 2),
    ]:
        for number in range(count):
            kubelet.start(kind, f"genpin-{name}", number)
    operator = ["--etcd", kubelet.config["ETCD"], "--store", store, "--tls-dir", tmp_path / "certs/operator"]
    wait_until(lambda: genpin("status", *operator, check=False).returncode == 0, "the cluster")
    for number in range(2):
        assert kubelet.start("CronJob", "genpin-publish", number).wait() == 0
    assert (
        json.loads((tmp_path / "genpin-publish-0/scratch/index/index.json").read_text())["as_of"]
        == "1577836800"
    )

    # An export that an earlier release's job has marked is left alone too.
    subprocess.run(["umount", claim], check=True)
    (claim / "run-1/publish-attempted").touch()
    next((tmp_path / "marks").iterdir()).unlink()
    assert kubelet.start("CronJob", "genpin-publish", 2).wait() == 0

    status = json.loads(genpin("status", *operator, "--json").stdout)
    assert status["serving"] == 1
    assert [node["zone"] for node in status["nodes"]] == [""] * 4
    tls = [
        f"--{flag}={tmp_path}/certs/operator/{name}.pem"
        for flag, name in [("cacert", "ca"), ("cert", "cert"), ("key", "key")]
    ]
    members = [
        "etcdctl",
        "--endpoints",
        kubelet.config["ETCD"],
        *tls,
        "get",
        "--prefix",
        "/genpin/default/members/",
    ]
    assert subprocess.check_output(members).count(b"machine-1") == 2
    wait_until(lambda: all(map(succeeds, kubelet.probes)), "every probe to pass")
    full_name = "genpin-gateway.default.svc.cluster.local"
    for name in ("genpin-gateway", "genpin-gateway.default", full_name, f"{full_name}."):
        genpin("query", "--gateway", f"{name}:7400", "--tls-dir", tmp_path / "certs/client")
        with Client(f"{name}:7400", tls_dir=tmp_path / "certs/client") as client:
            assert client.get(Request([1])).generation == 1
