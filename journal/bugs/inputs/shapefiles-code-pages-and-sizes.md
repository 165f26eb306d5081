# A shapefile's classes were garbled, and a large one aborted the command

**Found by** a model testing the input formats.

**Classes.** Under CP850, CP852 or CP950 a listed class got the default, because any encoding that was not known counted as 1252. The DOS pages now come from `yore` and numbered ones from `codepage`.
Text in no known encoding is taken as UTF-8, and a class that doesn't decode is refused. That also refuses Western text with no label at all, for which the remedy is a .cpg. Only the wanted property matters.

**Size.** A .dbf of 3 GiB ended in SIGABRT under a limit of 2 GiB. The memory is now asked for first, and each part has a greatest size, so the refusal names the file. The .dbf is still read whole.

**Tests.** The last three in python/tests/test_flood_gdal_files.py, which fail on 0.6.0. The one for size uses a .cpg, to stay small.
