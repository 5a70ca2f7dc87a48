# A restart changed a Fortran unit's modes, and two checks of units were wrong

**Found by** independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A namelist with `delim="none"` had quotes after a restart. | A unit is reopened after a cut, and gfortran reports NONE for the default too. | Just before the unit is closed, its descriptor is pointed at memory, and a small namelist shows which it is. |
| `carriagecontrol` became `"list"`. | It was not carried over. | It is, with `-fdec` for that one file. |
| A unit that was not at its end passed a checkpoint made from C, and the file was wrong after a restart. | Only Fortran's call turned that check on. | The library says whether a checkpoint is flushing. |
| Registering unit 6 ended the job. | Its name, `stdout`, was taken for a file's. | It needs nothing. |

The first probe kept the descriptor's position, and failed for units opened `asis`: gfortran has its own idea of it. The probe now rewinds.

**Tests.** `restart.units.Kills` and `.Misuse`.
