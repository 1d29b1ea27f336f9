"""An attribute has one name and one type, for every model and for good."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from genpin import Refused, Writer
from harness import faults
from harness.cluster import local_cluster

LONG = 2**60 + 1


def having(export, directory, **columns):
    copy = export.unsealed_copy(directory)
    copy.attributes.unlink(missing_ok=True)
    ids = np.load(copy.ids)
    table = {"item_id": ids} | {name: [value] * len(ids) for name, value in columns.items()}
    pq.write_table(pa.table(table), copy.attributes)
    return copy


def passing(cluster, **values):
    conditions = [{"attribute": name, "any_of_ints": [value]} for name, value in values.items()]
    code, answer = cluster.query({"filter": conditions})
    assert code == 200 and not answer["partial"], answer
    return set(map(int, answer["itemIds"]))


def refusal(cluster, export, *flags):
    files = "--tower", export.tower, "--index", cluster.index(export), "--histories", export.histories
    done = cluster.run("publish", *files, *flags, check=False)
    assert done.returncode == 1 and cluster.status()["staged"] is None
    return done.stderr


def declared(cluster):
    return set(cluster.run("schema show").stdout.split())


def test_no_model_may_change_a_name_or_a_type_even_after_etcd_is_lost(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(having(exports[0], tmp_path / "first", age_rating=0, creator=0))
    video = int(np.load(exports[0].ids)[0])
    (tmp_path / "ratings.csv").write_text(f"item_id,AGE RATING\n{video},18\n")
    cluster.run("items set", "--attributes", tmp_path / "ratings.csv")
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes([video], {"Creator": [LONG]})
        with pytest.raises(Refused, match="is an int64, which cannot hold"):
            writer.set_attributes([video], {"creator": ["7"]})
    assert passing(cluster, age_rating=18) == passing(cluster, creator=LONG) == {video}

    cluster.run("model create", "wide")
    faulty = {
        "--schema creator=int64": having(exports[0], tmp_path / "retyped", age_rating=0, creator=0.5),
        "--schema age_rating=int64": having(exports[0], tmp_path / "respelt", ageRating=0, creator=0),
    }
    for remedy, export in faulty.items():
        assert remedy in refusal(cluster, export, "--model", "wide")
    everything = cluster.nodes()
    cluster.kill(*everything)
    for member in cluster.nodes("etcd"):
        faults.wipe_disk(member)
    cluster.restart(*everything)
    cluster.run("recover")
    assert declared(cluster) == {"age_rating=int64", "creator=int64"}
    for remedy, export in faulty.items():
        assert remedy in refusal(cluster, export, "--dry-run")


def test_a_held_export_declares_only_what_is_written(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    required = "--require-filter", "rating"
    cluster.publish(having(exports[0], tmp_path / "first", rating=0), *required)
    video = int(np.load(exports[0].ids)[0])
    cluster.start_publish(having(exports[0], tmp_path / "mistaken", creator=0.5, mood=0))
    cluster.wait_for_status("the hold", lambda status: "required-filter" in status.get("held_for", []))
    with Writer.local(cluster.directory) as writer:
        with pytest.warns(UserWarning, match="no serving generation has"):
            writer.set_attributes([video], {"mood": [3]})
        cluster.run("abort")
        assert declared(cluster) == {"rating=int64", "mood=int64"}

        with pytest.raises(Refused, match='no attribute "views"'):
            writer.set_attributes([video], {"views": [LONG]})
        for mistaken_and_meant in "float", "int64":
            cluster.run("schema declare", f"views={mistaken_and_meant}")
        with pytest.warns(UserWarning, match="no serving generation has"):
            writer.set_attributes([video], {"views": [LONG]})
    assert "is in use" in cluster.run("schema declare", "views=float", check=False).stderr
    cluster.publish(having(exports[0], tmp_path / "mended", rating=0, creator=0, mood=0, views=0), *required)
    assert passing(cluster, rating=0, mood=3) == passing(cluster, rating=0, views=LONG) == {video}


def test_files_are_read_by_the_schema_and_may_add_to_it(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(having(exports[0], tmp_path / "declared-first", creator=0))
    video = int(np.load(exports[0].ids)[0])
    (changes := tmp_path / "changes.csv").write_text(f"item_id,code,premiere\n{video},007,2030-01-01\n")
    assert cluster.run("items set", "--attributes", changes, check=False).returncode == 1
    misspelt = having(exports[0], tmp_path / "misspelt", craetor=0)
    added = "--vectors", misspelt.vectors, "--ids", misspelt.ids, "--attributes", misspelt.attributes
    done = cluster.run(
        "items add", *added, "--training-run", misspelt.training_run, "--unsealed", check=False
    )
    assert 'no attribute "craetor"' in done.stderr
    cluster.run("items set", "--attributes", changes, "--schema", "code=string,premiere=time")
    assert declared(cluster) == {"creator=int64", "code=string", "premiere=time"}

    export = having(exports[0], tmp_path / "from-a-warehouse", CREATOR=5.0, CODE="7")
    (shown := tmp_path / "schema.txt").write_text(cluster.run("schema show").stdout)
    files = "--tower", export.tower, "--histories", export.histories
    for flag, value in {"--store": cluster.directory / "store", "--schema": shown}.items():
        cluster.run("publish", *files, "--index", export.build_index(1, tmp_path / flag[2:], flag, value))
    wanted = [{"attribute": "code", "any_of": ["007"]}, {"attribute": "creator", "any_of_ints": [5]}]
    assert cluster.query({"filter": wanted})[1]["itemIds"] == [str(video)]

    cluster.run("backup", "--to", tmp_path / "backup/store")
    with local_cluster(tmp_path / "backup", 1, 1) as restored:  # No generation has had `premiere`.
        assert declared(restored) == declared(cluster)
