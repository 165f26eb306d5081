# Names in a Windows code page were merged

Found by a model testing the sewers. The series `Süd` and `Söd` became one, and 720 m³ flowed in for 360.

**Cause.** Every byte that was not UTF-8 became the same letter.

**Fix.** Such a file is read as Windows-1252, which has a letter for every byte. A note says so if a name has such a letter. States that 0.7.0 kept are found by the names that it made of them.

**Cost.** Names in other code pages stay apart, but look wrong until the file is saved as UTF-8.

**Tests.** `names_in_a_code_page_stay_different`.
