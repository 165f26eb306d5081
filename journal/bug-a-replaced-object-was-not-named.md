# A replaced object was not named

**Found by** a model testing the clients. An object that was replaced just before it was hashed gave only "it has been replaced".

**Cause and fix.** That one path added no name to its errors. It does now.

**Test.** None in the repository. The finder's script, with a mock server, passes.

**Still open.** On a cluster, an object that changes where no node reads any more fails nothing. To see that, the catalog would need each object's tag, or the run would have to hash them all again at its end. Neither was built.
