# A replaced object was not named

**Found by** a model testing the clients. An object that was replaced just before it was hashed gave only "it has been replaced".

**Cause and fix.** That one path added no name to its errors. It does now.

**Test.** None in the repository. The finder's script, with a mock server, passes.

A change that no node meets [is no bug](../../a-change-that-no-node-meets.md).
