"""A rollback that ends a canary obeys its flags."""


def test_the_retry_of_a_rollback_that_ended_a_canary_succeeds(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    serving = cluster.rollback(1)
    cluster.publish(exports[1], "--canary", 10)
    first, retry = (cluster.run("rollback", "--to", 1, "--if-serving", serving).stdout for _ in range(2))
    assert first == retry == "4\n"
    assert cluster.run("rollback", "--to", 1, "--if-serving", serving, "--above", 9, check=False).returncode
