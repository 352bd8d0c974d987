# The file check omitted tail files

Found by a model tester of storage. A holder without one of its files kept protecting new writes, which no recovery could reach.

Cause: `list_expected_files` listed only replicas and the WAL.

Fix: it lists the tail files too. A job follows the links of each tail that spans a defective file, and reports those with a part in it as corrupt.
Reporting every spanning tail would have been simpler, but would end the lossless takeover of intact ones. No cost.

Test: `file_check_reports_only_the_tail_that_has_a_part_in_a_missing_file`. Script: `missing_tail_file_is_not_detected.py`.
