"""Added items have attributes, and `items set` changes them in every generation."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from outcomes import wait_for_missing

from harness import faults, program
from harness.cable import Cable
from harness.checker import check_answers
from harness.uploads import add_items, items_of, judge_as_whole, without

MARKED = {"filter": [{"attribute": "creator", "any_of_ints": [-7]}]}


def set_creators(cluster, ids, creators):
    path = cluster.directory / "creators.parquet"
    pq.write_table(pa.table({"item_id": ids, "creator": pa.array(creators, pa.int64())}), path)
    return int(cluster.run("items set", "--attributes", path).stdout.split()[-1])


def marked(cluster, **fields):
    code, answer = cluster.query(MARKED | fields)
    assert code == 200 and not answer["partial"], answer
    return set(map(int, answer["itemIds"]))


def test_a_change_binds_at_once_and_outlasts_additions_rollouts_and_disks(
    start_cluster, attributed, tmp_path
):
    ids = np.intersect1d(*(np.load(one.ids) for one in attributed))
    early, later, known = ids[:2000], ids[2000:2100], ids[2100:]
    catalog = without(attributed[0], ids[:2100], tmp_path / "catalog")
    cluster = start_cluster(4, 1, "--hosts", 2)
    first = cluster.publish(catalog)
    add_items(cluster, items_of(attributed[0], early, tmp_path / "early"))

    changed = np.r_[known[:20], early[:20], later[:20]]
    set_creators(cluster, changed, [-7] * 60)
    assert marked(cluster) == set(changed[:40])
    position = add_items(cluster, items_of(attributed[0], ids[:2100], tmp_path / "all"))
    assert marked(cluster, min_position=position) == set(changed)

    # This export was taken before the change.
    cluster.publish(attributed[1])
    assert marked(cluster) == set(changed)
    set_creators(cluster, changed[::2], [None] * 30)
    cluster.rollback(first)
    assert marked(cluster) == set(changed[1::2])

    replicas = cluster.nodes("replica")
    cluster.kill(*replicas)
    faults.wipe_disk(replicas[0])
    cluster.restart(*replicas)
    cluster.wait_until_ready()
    wait_for_missing(cluster, [])
    assert marked(cluster) == set(changed[1::2])

    # A replica that cannot read a change gives no filtered answer, and goes on with the others.
    store = cluster.directory / "view"
    store.symlink_to(cluster.directory / "store")
    cluster.wait_until_ready(cluster.relaunch(cluster.nodes("replica")[0], {"--store": store}))
    wait_for_missing(cluster, [])
    table = pq.read_table(attributed[0].attributes, columns=["item_id", "creator"]).to_pydict()
    creators = dict(zip(*table.values()))
    with faults.away(store):
        position = set_creators(cluster, changed, [creators.get(item) for item in changed])
        code, answer = cluster.query(MARKED)
        assert code != 200 or not answer["itemIds"]
        assert cluster.query({"require_complete": True})[0] == 200

    judge_as_whole(cluster, catalog, attributed[0])
    requests = attributed[0].filtered_requests.read_text().splitlines()[:100]
    requests = [json.loads(line) | {"min_position": position} for line in requests]
    program.wait_until(lambda: cluster.query(requests[0])[0] == 200, "the replica to catch up")
    check_answers(cluster, [(request, cluster.query(request)[1]) for request in requests]).require_pass()

    pq.write_table(pa.table({"item_id": changed, "craetor": changed}), tmp_path / "typo.parquet")
    refused = cluster.run("items set", "--attributes", tmp_path / "typo.parquet", check=False)
    assert refused.returncode == 1 and 'the cluster has no attribute "craetor"' in refused.stderr


def test_forgotten_attributes_need_a_change_as_the_note_says(start_cluster, attributed, tmp_path):
    ids = np.load(attributed[0].ids)[:3]
    cluster = start_cluster(1, 1)
    cluster.publish(without(attributed[0], ids, tmp_path / "catalog"))
    new = items_of(attributed[0], ids, tmp_path / "new")
    files = "--vectors", new.vectors, "--ids", new.ids, "--training-run", new.training_run
    note = cluster.run("items add", *files).stderr
    assert "no creator, so they fail" in note and "adding them again does not" in note
    pq.write_table(pa.table({"item_id": ids, "creator": [-7] * 3}), new.attributes)
    assert marked(cluster, min_position=add_items(cluster, new)) == set()
    set_creators(cluster, ids, [-7] * 3)
    assert marked(cluster) == set(ids)


def test_an_addition_warns_of_attributes_that_take_no_effect(start_cluster, attributed, tmp_path):
    table = pq.read_table(attributed[0].attributes)
    ids = table["item_id"].to_numpy()[:6]
    cluster = start_cluster(2, 1)
    cluster.publish(without(attributed[0], ids[:3], tmp_path / "catalog"))
    items = items_of(attributed[0], ids, tmp_path / "items")
    files = "--vectors", items.vectors, "--ids", items.ids, "--attributes", items.attributes

    def last_note(*marked_rows):
        creators = [-7 if row in marked_rows else table["creator"][row].as_py() for row in range(6)]
        given = table[:6].drop_columns("creator").append_column("creator", pa.array(creators, pa.int64()))
        pq.write_table(given, items.attributes)
        return cluster.run("items add", *files, "--training-run", items.training_run).stderr.splitlines()[-1]

    def warning(count, row):
        return f"{count} of these items keep other attributes than you gave, such as id {ids[row]}."

    for _ in range(2):
        assert "has these 6 items" in last_note()
    for _ in range(2):
        assert warning(2, 1) in last_note(1, 4), "one is in the log, and one in the catalog"
    assert marked(cluster, min_position=4) == set()
    set_creators(cluster, ids[[1, 4]], [-7] * 2)
    assert "has these 6 items" in last_note(1, 4)
    assert warning(1, 4) in last_note(1)
    with faults.away(next((cluster.directory / "store/default/items/segments").glob("*/*"))):
        assert "could not check" in last_note(1)


def test_a_change_that_a_shard_cannot_read_fails_and_stops_no_request(start_cluster, attributed, tmp_path):
    cluster = start_cluster(1, 1)
    link = tmp_path / "link"
    link.symlink_to(cluster.directory / "store")
    cluster.relaunch(cluster.nodes("replica")[0], {"--store": link})
    cluster.publish(attributed[0])
    ids = np.load(attributed[0].ids)[:5]
    pq.write_table(pa.table({"item_id": ids, "creator": [-7] * 5}), tmp_path / "change.parquet")
    with faults.away(link):
        refused = cluster.run("items set", "--attributes", tmp_path / "change.parquet", check=False)
        assert refused.returncode == 1 and "no replica of shard 0" in refused.stderr
        assert cluster.query(MARKED)[0] == 200
    set_creators(cluster, ids, [-7] * 5)
    assert len(marked(cluster)) == 5


def test_replicas_that_are_behind_a_change_fail_only_filtered_requests(start_cluster, attributed, tmp_path):
    cluster = start_cluster(1, 2)
    cluster.publish(attributed[0])
    behind, level = cluster.nodes("replica")
    cluster.pause(behind)
    set_creators(cluster, np.load(attributed[0].ids)[:5], [-7] * 5)
    cluster.kill(level)
    with faults.away(next((cluster.directory / "store/default/items/segments").glob("*/*"))):
        cluster.resume(behind)
        wait_for_missing(cluster, [])
        code, answer = cluster.query(MARKED)
        assert code == 503 and "change of attributes at position 1" in str(answer)
        item = int(np.load(attributed[0].ids)[9])
        explained = {"like_item_ids": [item], "explain_item_id": item}
        assert cluster.query(explained)[1]["explanation"]["reason"] == "EXCLUDED"
        code, answer = cluster.query(explained | MARKED)
        assert code == 503 and "change of attributes at position 1" in str(answer)
        (tmp_path / "marked.jsonl").write_text(json.dumps(attributed[0].first_requests(1)[0] | MARKED))
        patient = "--timeout-ms", 1000
        filtered = cluster.start_load(
            attributed[0], 1000, 3600, *patient, "--requests", tmp_path / "marked.jsonl"
        )
        cluster.wait_for_traffic(filtered)
        plain = cluster.start_load(attributed[0], 200, 2, *patient).summary()
        (tmp_path / "liked.jsonl").write_text(json.dumps({"like_item_ids": [item]}))
        liked = cluster.start_load(attributed[0], 200, 2, *patient, "--requests", tmp_path / "liked.jsonl")
        assert liked.summary()["complete"] == liked.summary()["sent"], liked.summary()["first_refusal"]
        filtered.stop()
        assert plain["complete"] == plain["sent"] and filtered.summary()["complete"] == 0
    program.wait_until(lambda: cluster.query(MARKED)[0] == 200, "the replica to catch up")
    assert len(marked(cluster)) == 5


def test_filters_are_answered_in_part_if_the_reader_of_a_change_dies(start_cluster, attributed, tmp_path):
    cluster = start_cluster(2, 2, "--gateways", 1)
    cluster.publish(attributed[0])
    cluster.refresh()
    behind, level = cluster.nodes("replica", 0)
    ids = np.load(attributed[0].ids)[:40]
    (link := tmp_path / "link").symlink_to(cluster.directory / "store")
    with Cable() as cable:
        etcd = ",".join(cable.lead_to(member.grpc) for member in cluster.nodes("etcd"))
        cluster.relaunch(behind, {"--etcd": etcd, "--store": link}).wait_until_ready()
        cable.cut()
        link.unlink()
        set_creators(cluster, ids, [-7] * len(ids))
        cluster.kill(*cluster.nodes("controller"), level)  # No controller places the shard again.
        wait_for_missing(cluster, [])
        code, answer = cluster.query(MARKED)
        assert code == 200 and answer["missingShards"] == [0], answer
        assert set() < set(map(int, answer["itemIds"])) < set(ids)
        assert cluster.query(MARKED | {"require_complete": True})[0] == 503
        for item in ids.tolist():
            told = cluster.query({"like_item_ids": [item], "explain_item_id": item})[1]
            assert "shard" in told.get("explanation", {}), told

        request = attributed[0].first_requests(1)[0]
        lines = [request | MARKED, request | MARKED | {"explain_item_id": int(ids[0])}]
        (tmp_path / "others.jsonl").write_text("\n".join(map(json.dumps, lines[:1] * 9 + lines[1:])))
        (tmp_path / "liked.jsonl").write_text(json.dumps({"like_item_ids": ids[:8].tolist()}))
        patient = "--timeout-ms", 1000
        others = cluster.start_load(
            attributed[0], 300, 3600, *patient, "--requests", tmp_path / "others.jsonl"
        )
        cluster.wait_for_traffic(others)
        for flags in (), ("--requests", tmp_path / "liked.jsonl"):
            summary = cluster.start_load(attributed[0], 50, 3, *patient, *flags).summary()
            assert summary["complete"] == summary["sent"], summary
        others.stop()
