# B2426: a writer with one name for two controllers wrote nothing while one lacked etcd

**Found by** a model testing the clients and input files.

**How it showed.** Each write failed after 60 s.

**Cause.** Since the fix of B2007, an attempt is two calls. The name's channel sent them to different controllers, so each attempt met the bad one.

**Fix.** After all names, the writer tries each address of a name that has several. At first a name's addresses came before the next name, so a hung controller was tried twice.

**Test.** `test_a_writer_tries_each_address_of_a_name_by_itself` and `test_a_writer_tries_every_name_before_any_address`, which failed before.

**Cost.** None.
