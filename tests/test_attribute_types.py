"""What a write means to a serving generation depends on no generation that does not serve."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from genpin import Refused, Writer

LONG = 2**60 + 1


def having(export, directory, **columns):
    copy = export.unsealed_copy(directory)
    copy.attributes.unlink(missing_ok=True)
    ids = np.load(copy.ids)
    table = {"item_id": ids} | {name: [value] * len(ids) for name, value in columns.items()}
    pq.write_table(pa.table(table), copy.attributes)
    return copy


def passing(cluster, attribute, value, position=0, **request):
    wanted = {"filter": [{"attribute": attribute, "any_of_ints": [value]}], "min_position": position}
    code, answer = cluster.query(wanted | request)
    assert code == 200 and not answer["partial"], answer
    return set(map(int, answer["itemIds"]))


def test_a_staged_generations_types_spoil_no_write(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(having(exports[0], tmp_path / "sound-schema", rating=0, creator=0))
    video, run = int(np.load(exports[0].ids)[0]), exports[0].training_run
    (tmp_path / "ratings.csv").write_text(f"item_id,rating\n{video},6\n")
    (tmp_path / "new.csv").write_text("item_id,rating\n-1,6\n")
    np.save(tmp_path / "ids.npy", [-1])
    np.save(tmp_path / "vectors.npy", np.load(exports[0].vectors)[:1])
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes([video], {"rating": [1]})
        cluster.start_publish(having(exports[0], tmp_path / "faulty-schema", rating="0", creator=0.5))
        cluster.wait_for_status("the hold", lambda status: "fresh-gap" in status.get("held_for", []))

        cluster.run("items set", "--attributes", tmp_path / "ratings.csv")
        files = [word for name in ("ids", "vectors") for word in (f"--{name}", tmp_path / f"{name}.npy")]
        cluster.run(
            "items add", *files, "--attributes", tmp_path / "new.csv", "--training-run", run, "--unsealed"
        )
        with pytest.warns(UserWarning, match="is a float in generation 2"):
            position = writer.set_attributes([video], {"creator": [LONG]}).position
        with pytest.raises(Refused, match="is an int64 in generation 1"):
            writer.set_attributes([video], {"rating": ["7"]})
    assert passing(cluster, "rating", 6, position) == {video, -1}
    assert passing(cluster, "creator", LONG) == {video}


def test_a_change_reaches_every_generations_spelling(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    first = cluster.publish(having(exports[0], tmp_path / "old-schema", AgeRating=0))
    cluster.publish(having(exports[0], tmp_path / "new-schema", age_rating=0))
    one, other = map(int, np.load(exports[0].ids)[:2])
    (tmp_path / "ratings.csv").write_text(f"item_id,AgeRating\n{one},18\n")
    cluster.run("items set", "--attributes", tmp_path / "ratings.csv")
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes([other], {"AgeRating": [18]})
    assert passing(cluster, "age_rating", 18) == {one, other}

    def is_back(status):
        if "attributes" in status.get("held_for", []):  # since a request has used the new spelling
            cluster.run("accept", status["staged"], "--for", "attributes", check=False)
        return status["acknowledged"] == 3

    cluster.run("rollback", "--to", first, "--no-wait")
    cluster.wait_for_status("the rollback", is_back)
    assert passing(cluster, "AgeRating", 18) == {one, other}


def test_a_change_holds_under_a_spelling_that_is_published_later(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(having(exports[0], tmp_path / "old-schema", AgeRating=0))
    video = int(np.load(exports[0].ids)[0])
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes([video], {"AgeRating": [18]})
    cluster.publish(having(exports[0], tmp_path / "new-schema", age_rating=0))
    assert passing(cluster, "age_rating", 18) == {video}


def test_another_models_spelling_does_not_redirect_a_files_column(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(having(exports[0], tmp_path / "one-spelling", age_rating=18))
    cluster.run("model create", "wide")
    both = having(exports[0], tmp_path / "both-spellings", age_rating=18, ageRating=1)
    cluster.publish(both, "--model", "wide", "--accept-cost")
    video, run = int(np.load(exports[0].ids)[0]), exports[0].training_run
    (tmp_path / "ratings.csv").write_text(f"item_id,ageRating\n{video},4\n")
    (tmp_path / "new.csv").write_text("item_id,ageRating\n-1,4\n")
    np.save(tmp_path / "ids.npy", [-1])
    np.save(tmp_path / "vectors.npy", np.load(exports[0].vectors)[:1])
    files = [word for name in ("ids", "vectors") for word in (f"--{name}", tmp_path / f"{name}.npy")]
    for command in (
        ["items set", "--attributes", tmp_path / "ratings.csv"],
        ["items add", *files, "--attributes", tmp_path / "new.csv", "--training-run", run, "--unsealed"],
    ):
        result = cluster.run(*command, check=False)
        assert result.returncode == 1 and 'would not get "age_rating"' in result.stderr, result.stderr
        assert "two attributes" in result.stderr and "under that name" not in result.stderr
    assert not passing(cluster, "age_rating", 4, model="wide")


def test_a_generation_with_both_spellings_gets_a_value_in_one(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    first = cluster.publish(having(exports[0], tmp_path / "both-spellings", age_rating=18, ageRating=1))
    cluster.publish(having(exports[0], tmp_path / "one-spelling", age_rating=18))
    video = int(np.load(exports[0].ids)[0])
    (tmp_path / "ratings.csv").write_text(f"item_id,ageRating\n{video},4\n")
    done = cluster.run("items set", "--attributes", tmp_path / "ratings.csv")
    assert passing(cluster, "age_rating", 4, int(done.stdout)) == {video}
    cluster.run("rollback", "--to", first)
    assert passing(cluster, "ageRating", 4) == {video}
    assert not passing(cluster, "age_rating", 4)
    assert 'has both "ageRating" and "age_rating"' in done.stderr


def test_an_export_is_held_if_a_dropped_attributes_values_would_reach_another(
    start_cluster, exports, tmp_path
):
    cluster = start_cluster(1, 1)
    cluster.publish(having(exports[0], tmp_path / "one-spelling", ageRating=1))
    video = int(np.load(exports[0].ids)[0])
    with Writer.local(cluster.directory) as writer:
        writer.set_attributes([video], {"ageRating": [4]})  # It is logged as 0.6.0 logs any change.
        cluster.publish(having(exports[0], tmp_path / "both-spellings", age_rating=18, ageRating=1))
        publishing = cluster.start_publish(having(exports[0], tmp_path / "other-spelling", age_rating=18))
        status = cluster.wait_for_status(
            "its fate", lambda status: "fresh-gap" in status.get("held_for", []) or status["serving"] == 3
        )
        assert not passing(cluster, "age_rating", 4) and status["serving"] == 2
        writer.set_attributes([video], {"age_rating": [16]})
    assert publishing.result().returncode == 0
    assert passing(cluster, "age_rating", 16) == {video}
