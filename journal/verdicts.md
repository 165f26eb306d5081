# A verdict on each loss and wrong result of 0.6.1

These are the known issues of 0.6.1 that lost data (L) or gave a wrong result that passed for right (W), and those that models found after its release.
A fixed one names a test. One with no fix links the argument, and is a line of [the manual's limits](../docs/limits.md). A model matched the rows to their tests by reading, and did not repeat each fix's own trials.

## Programs

| kind | what happened | verdict |
| --- | --- | --- |
| W | Kernels' undeclared state | [No fix](undeclared-state.md). NumPy's state is fixed: `test_numpys_error_handling_ends_with_the_task_that_sets_it`, `test_a_librarys_draw_from_numpys_own_generator_is_refused` |
| W | A wrapper hides a failure | [No fix](undeclared-state.md#a-wrappers-hidden-failure-and-a-childs-ignored-exit-code) |
| W | A kernel ignores its child's exit code | No fix, likewise |
| W | A mapped input on a tmpfs | Fixed: `an_input_in_memory_can_not_be_changed_and_changed_back_through_a_mapping` |
| W | A different call is exported | Fixed: `test_nothing_is_exported_that_came_of_a_nodes_own_different_call` |
| L | A daemon thread is cut off | Fixed: `test_a_daemon_threads_queue_is_waited_for` |
| W | `cell.index` in a copy | Fixed: `test_a_cell_of_a_grid_with_layers_names_its_layer` |
| W | `1` passes for `2.0`, and other arguments share a hash | Fixed: `test_the_arguments_1_and_2_0_dont_pass_for_each_other`, `test_unlike_arguments_have_unlike_hashes` |
| W | A pinned namespace package | Fixed: `test_a_pinned_namespace_package_comes_before_the_machines` |
| W | A trial rewrites files | Fixed: `test_a_trial_leaves_no_earlier_state_in_a_file_that_python_does_not_open` |
| W | A list that kernels fill is read after the block | Fixed: `test_under_the_command_the_script_may_not_read_that_after_its_block` |
| W | Code above the block has other threads | Fixed: `test_what_comes_above_the_flow_has_the_commands_threads` |
| W | `submit` changes its inputs' times and companions | Fixed: `test_a_submitted_program_finds_its_inputs_with_their_times_modes_and_companions` |
| L | `verify` puts an old file back | Fixed: `verify_puts_nothing_back_however_it_ends` |

## Resuming

| kind | what it missed | verdict |
| --- | --- | --- |
| W | A faraway or replaced file | Fixed: `a_resume_sees_a_faraway_file_whose_path_is_computed`, `a_resume_is_refused_if_the_program_has_overwritten_what_it_had_read` |
| W | A file that was looked for in vain | Fixed: `a_resume_sees_what_the_program_has_only_looked_for` |
| W | A computed variable, or an array job's index | Fixed: `a_resume_sees_every_variable_but_those_of_a_login_or_a_try` |
| W | A mapped file that grew | Fixed: `test_a_mapped_file_counts_that_has_grown_during_the_run` |
| W | A counted name beside the script | Fixed: `test_only_what_python_says_is_an_import_passes_for_one` |
| W | A counted name on a cluster | Fixed: `test_a_resume_on_a_cluster_sees_a_name_that_is_only_counted_or_the_first_of_its_kind` |
| W | A counted name that is a log's | [No fix](listings.md#what-no-rule-can-see) |
| W | The network, and an undeclared file that changes during a run | [No fix](hearing-what-a-program-opens.md#what-no-call-can-tell) for the first. `--input` settles the second |

## Printed lines

| kind | what happened | verdict |
| --- | --- | --- |
| L | Equal lines are lost | Fixed: `test_no_line_of_a_pure_kernels_child_process_is_lost`, `no_equal_line_is_lost_behind_a_wrappers_pipe` |
| L | Lines are in a filter at the end | Fixed: `lines_that_are_still_in_a_wrappers_filter_at_the_end_are_shown` |
| L | Lines are in a filter that is killed | [No fix](lines-without-guesses.md#a-wrappers-filter). The log says so: `test_a_restart_behind_a_filter_says_that_lines_may_be_missing` |
| W | A damaged input's line stays | Fixed: `a_line_that_came_of_undone_rot_is_marked_as_withdrawn`, `test_a_line_is_withdrawn_if_a_copy_rots_between_two_machines_parts_of_a_save` |
| L | `logs` thins on full disks | [No fix](lines-without-guesses.md#output-on-full-disks). It says so: `logs_says_where_it_leaves_out_some_of_much_output_on_full_disks` |

## Saves, stores and clusters

| kind | what happened | verdict |
| --- | --- | --- |
| L | Copies don't mend each other | Fixed: `copies_with_many_damaged_places_mend_each_other`. Files of 0.6 mend as they did there: `copies_of_any_size_without_sums_mend_each_others_flipped_bits` |
| W | A stall omits the newest names | Fixed: `the_newest_tiles_of_a_found_save_are_named_although_another_commits_first` |
| L | The leader lacks the store's mount | Fixed: `a_leader_that_lacks_the_stores_mount_starts_no_run_from_zero` |
| L | A store is read back from the page cache | Fixed: `a_folders_read_back_comes_from_its_disk` |
| L | Conditional writes are never probed | Fixed: `a_server_that_ignores_conditional_writes_is_refused` |
| W | `salvage` gives no warning | Fixed: `test_salvage_warns_of_results_of_the_pure_kernels_of_0_6_0` |
| L | A notice runs out | Fixed: `a_repair_under_notice_gets_past_many_cut_off_machines_in_time` |
| L | The registry goes back in time | [No fix inside the cluster](witnesses.md#where-no-evidence-survives). With an anchor: `a_leader_that_finds_its_anchor_ahead_confirms_nothing` |
| L | A queued run starts from zero | Likewise: `a_run_that_was_queued_at_the_backup_waits_for_the_saves_that_it_has_made_since` |
| W | A second cluster is founded | Fixed: `an_emptied_founder_that_nobody_answers_shows_no_empty_cluster` |
| L | Slurm's results are lost | Fixed for all that was called complete: `results_outlast_a_job_that_is_killed_as_soon_as_ps_shows_them_complete` |
| L | A node and its backup are lost, or all copies of an export | [No fix](what-stays-by-design.md): no copy is left. `--copies 3` and `--store` keep more |

## Floods

All are wrong results.

| what happened | verdict |
| --- | --- |
| Walls at a slant | Fixed: `a_long_channel_between_walls_has_its_normal_depth_at_any_angle`. [Known issues](../README.md#floods) has what is left of it |
| Smooth banks at a slant | Fixed: `a_long_channel_between_smooth_banks_has_its_normal_depth_at_any_angle` |
| First depths | Fixed: `a_lake_stays_level_whatever_the_pixels_and_the_cells` |
| A first level fills a polder | Fixed: `test_a_polder_is_in_doubt_and_both_printed_lines_settle_it`, `test_a_polder_behind_a_flap_is_in_doubt_and_both_printed_lines_settle_it`. [No fix](joined-ground.md) for one that is just like a tidal basin |
| A rough outlet with no slope | Fixed: `test_an_outlet_on_rough_ground_is_asked_for_its_slope_or_is_right`, `test_a_fall_upstream_spares_no_rough_outlet_its_slope`. [The last reach of a remote one](stated-zeros-and-slopes.md#the-slope-at-an-outlet) has only a note |
| Heights that mean "none" | Fixed: `test_a_point_with_no_height_is_refused_by_its_place` |
| Skipped shapes | Fixed: `no_feature_on_the_terrain_is_skipped_unasked` |
| Roofs | Fixed: `test_roofs_lose_no_rain_and_hold_none` |
| The advice for rain | Fixed: `rain_that_lists_only_its_wet_minutes_keeps_its_amount_and_its_rate` |
| Live gauges | Fixed: `a_finished_ensemble_shows_what_the_wettest_members_gauges_read_over_their_own_pixels` |
| The Julian calendar | Fixed: `test_every_real_calendar_dates_a_burst_to_the_second` |
| Undeclared nodata | Fixed for patches: `test_a_large_patch_is_in_doubt_whatever_its_shape`. [A few cells](stated-zeros-and-slopes.md#zeros) stay heights |
| Datums | [No fix](stating-what-files-leave-open.md#datums), but for superseded ones: `a_terrain_that_names_no_datum_is_on_that_of_the_levels_unless_that_is_superseded` |
| Wrong labels, series that look right, and levels given as depths | No fix: the file holds no evidence. A strict mode that assumes nothing was proposed, and is not built |
| The solver is of first order | It is the grid's own error, and [the manual sizes it](../docs/flood.md#the-size-of-a-cell). An estimate from a coarser run was proposed, and is not built |

## The scripts that showed the bugs

Models wrote 77 scripts that each show one loss or wrong result through the command. 74 pass as they are. The other three are outdated, so each was run as a copy that is at least as strict.

| script | why it gave no pass | the copy |
| --- | --- | --- |
| Two builds of one pinned package | The run fails and names both builds, which the script's own text allows. Its code takes any failure for a broken set-up | It passes only if that error is given and no results are, and its control must complete. It passes |
| Restored voters drop kept results | The client remembers the first run, so [the registry stops](witnesses.md) before a second can harm it | A client with no such memory submits, and gets the same number. Both runs can be salvaged. With `--trust-disk` and drains, the last drain refuses. Both pass |
| A bridge's span is rounded to cells | It expects a sluice's coefficient of 0.6, and [0.7.0 has the manuals' 0.5](bridges-as-steps.md#a-great-fall). So both spans are 16% low, where it allows 15% | With 0.5 and a bound of 3%, both are within 1% |
