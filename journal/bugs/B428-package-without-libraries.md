# B428: the package had no libraries if the toolchain's path had a link

**Found by** a model testing the clients.

**How it showed.** `./dev package` exited 0, and the packaged program could not start.

**Cause.** Libraries were chosen by the toolchain's path as given, and `ldd` printed the real one.

**Fix.** Both paths count, also where they are blanked in the files. The script then runs the packaged program.

**Test.** `tests/test_package.py`, whose package is now built through a link. With the earlier script, `test_its_readme_works_and_its_links_lead_somewhere` fails.

**Cost.** None.
