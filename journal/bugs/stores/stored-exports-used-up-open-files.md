# Fetching thousands of stored exports used up an agent's open files

**Found by** a model testing the core. With 4,000 parts and a limit of 1,024 files, every fetch failed.

**Cause.** The leader sent all errands at once, and each opens its file before it waits for its turn. **Fix.** `in_turns` keeps to 16 a machine, for fetches and uploads alike.

**Test.** `more_exports_than_an_agent_may_open_files_are_stored_and_fetched`.
