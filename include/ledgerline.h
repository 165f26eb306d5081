// Ledgerline's C interface. See docs/c.md.
//
// Calls that add to the list return no status. After one fails, later ones do nothing, and the error comes out of
// ll_read_value and ll_close. Only the thread that opened a flow may use it, and never from a kernel. Text is UTF-8, and
// ends with a NUL. Whatever a call is given is copied before it returns.

#ifndef LEDGERLINE_H
#define LEDGERLINE_H

// Generated from crates/c by `UPDATE_HEADER=1 cargo test -p ledgerline-c`. Do not edit.

#include <stddef.h>
#include <stdint.h>

// The kernel sees the value from before the task, and must not change it.
#define LL_READ 0

// The kernel sees the value from before the task, and changes it.
#define LL_UPDATE 1

// The kernel gets zeros, and writes the new value.
#define LL_WRITE 2

// The kernel gets arbitrary contents, and must set every byte.
#define LL_FILL 3

// Each node gets one compact patch.
#define LL_BLOCKS 0

// Squares of `side` by `side` tiles are dealt out in turn over a grid of nodes.
#define LL_BLOCK_CYCLIC 1

// Compact patches with about the same total of `costs`.
#define LL_WEIGHTED 2

// Each tile is in the group that `groups` gives it, on node group mod N.
#define LL_BY_HAND 3

// Adds.
#define LL_SUM 0

// Keeps the least, or a NaN if there is one.
#define LL_MIN 1

// Keeps the greatest, or a NaN if there is one.
#define LL_MAX 2

// A program's one sequential list of tiles and tasks.
typedef struct ll_flow ll_flow;

// A tile's number. Tiles are numbered from 0 as they are declared.
typedef uint32_t ll_tile;

// A tile's memory, aligned to 64 bytes. It is valid until the kernel returns.
typedef struct ll_view {
    // Its first byte.
    void *data;
    // Its size.
    size_t bytes;
} ll_view;

// A deterministic function that gets one view for each access, in order, and a copy of its argument. It runs
// within ll_task, on the caller's thread, so it may read any variable. Any result but 0 fails the run.
typedef int (*ll_kernel)(const struct ll_view *views, size_t count, const void *arg);

// One of a task's uses of a tile.
typedef struct ll_access {
    // The tile.
    ll_tile tile;
    // LL_READ, LL_UPDATE, LL_WRITE or LL_FILL.
    uint32_t mode;
} ll_access;

// A vector or a matrix. Tiles are numbered row by row, and so are the items in a tile. Those at the far edges are
// smaller if the sizes don't divide. Set the sizes, and then call ll_declare_array.
typedef struct ll_array {
    // The size of an item.
    size_t item_bytes;
    // The matrix's rows, or the vector's length.
    size_t rows;
    // The same for a tile.
    size_t tile_rows;
    // The matrix's columns, or 0 for a vector.
    size_t cols;
    // The same for a tile.
    size_t tile_cols;
    // Its first tile, which ll_declare_array sets.
    ll_tile first;
} ll_array;

// How an array's tiles are spread over the nodes. Arrays with the same number of tiles each way and equal placements
// put matching tiles in one group.
typedef struct ll_placement {
    // LL_BLOCKS, LL_BLOCK_CYCLIC, LL_WEIGHTED or LL_BY_HAND.
    uint32_t kind;
    // For LL_BLOCK_CYCLIC.
    size_t side;
    // For LL_WEIGHTED: one for each tile.
    const double *costs;
    // For LL_BY_HAND: one for each tile.
    const uint64_t *groups;
} ll_placement;

// The part of an array that one tile holds, counted from 0. A vector is one column.
typedef struct ll_block {
    // Its first row.
    size_t row;
    // How many rows it has.
    size_t rows;
    // Its first column.
    size_t col;
    // How many columns it has.
    size_t cols;
} ll_block;

// Writes a tile's first value into zeroed `data`. It runs like the recipe of ll_declare.
typedef int (*ll_recipe)(void *data, const struct ll_block *block, const void *arg);

// Small tiles for tasks to fill, and a tree that combines them in an order that the node count can't change.
typedef struct ll_reduction {
    // Part `i` is the tile `first + i`.
    ll_tile first;
    // How many parts it has.
    size_t parts;
    // The size of a part, and of the total.
    size_t bytes;
} ll_reduction;

// Folds `next` into `total`. Any result but 0 fails the run.
typedef int (*ll_fold)(void *total, const void *next, size_t bytes);

// What a call that has failed returns in place of a tile.
#define LL_NO_TILE 4294967295

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Joins the run that started this process, or else begins a sequential one. A run on nodes has one flow.
struct ll_flow *ll_open(void);

// Ends the list, delivers the results and frees the flow. Returns the program's exit code, after printing any error.
// On a node the results are delivered only when the program exits, so it can't read them.
int ll_close(struct ll_flow *flow);

// Fails the run with a message, unless it has failed already. Call ll_close next.
void ll_fail(struct ll_flow *flow, const char *message);

// How many nodes the run has. Use it for placement only: the list must not depend on it.
size_t ll_nodes(const struct ll_flow *flow);

// The number of a tile's group, or 0 if the run has failed.
uint64_t ll_group(struct ll_flow *flow, ll_tile tile);

// Moves a group to `node` mod N: later tasks whose first output is in the group run there. Each tile follows when it
// is next written. Results don't change. Every node must make the same moves, so never work one out from a clock.
void ll_place(struct ll_flow *flow, uint64_t group, size_t node);

// Declares a tile in `group`, whose home is node `group` mod N unless it has been moved or is an array's. The tile
// starts as zeros, and then as what `recipe` writes, unless that is null.
// The recipe gets one view. It runs within this call, on the owner, and again when a restarted node passes here.
ll_tile ll_declare(struct ll_flow *flow,
                   const char *name,
                   size_t bytes,
                   uint64_t group,
                   ll_kernel recipe,
                   const void *arg,
                   size_t arg_bytes);

// Adds a task. It runs at the home of its first output's group, wherever the others are. The argument is hashed
// into the walk, so they must be the same on every node: no pointers, and no padding that isn't zeroed.
void ll_task(struct ll_flow *flow,
             const char *name,
             ll_kernel kernel,
             const struct ll_access *accesses,
             size_t count,
             const void *arg,
             size_t arg_bytes);

// Declares that `kernel` depends on its views and its argument alone, and that several threads may run it at once. Its
// later tasks then run after ll_task has returned, in any order that their tiles allow, on all of a node's workers.
void ll_declare_pure(struct ll_flow *flow, ll_kernel kernel);

// Copies a small tile's current value into `value`, on every node, for loops and branches that depend on data. It
// waits until the value is computed. Returns 0, or 1 if the run has failed.
int ll_read_value(struct ll_flow *flow, ll_tile tile, void *value, size_t bytes);

// Declares an array's tiles. A null `placement` means LL_BLOCKS, and a null `recipe` means zeros.
void ll_declare_array(struct ll_flow *flow,
                      const char *name,
                      struct ll_array *array,
                      const struct ll_placement *placement,
                      ll_recipe recipe,
                      const void *arg,
                      size_t arg_bytes);

// Moves a few of an array's tiles, with their groups, so that each node has one compact patch with about its share of
// `costs`. That has one cost for each tile, row by row, and must be the same on every node.
void ll_balance(struct ll_flow *flow, const struct ll_array *array, const double *costs);

// The tile in row `i` and column `j` of an array, counted from 0, or LL_NO_TILE if there is none.
ll_tile ll_at(const struct ll_array *array, size_t i, size_t j);

// Declares a reduction with a part of `bytes` zeros in the group of each tile of `beside`. Reuse it in loops.
struct ll_reduction ll_declare_reduction(struct ll_flow *flow,
                                         const char *name,
                                         size_t bytes,
                                         const ll_tile *beside,
                                         size_t count);

// Adds tasks that combine the parts' current values by `fold`. Each fold has a tile for its total, which
// is the same one each time. Returns that.
ll_tile ll_combine(struct ll_flow *flow, const struct ll_reduction *reduction, const char *name, ll_fold fold);

// Like ll_combine, for parts that hold doubles. `op` is LL_SUM, LL_MIN or LL_MAX, item by item.
ll_tile ll_combine_doubles(struct ll_flow *flow, const struct ll_reduction *reduction, uint32_t op);

// Puts the value that the tile has when the list ends at byte `offset` of the result file `file`. Export a
// tile before its first task or after its last; for a value in between, see `ll_begin_export_now`.
void ll_export(struct ll_flow *flow, ll_tile tile, const char *file, uint64_t offset);

// Makes the value that the whole array has when the list ends the result file `file`, in NumPy's format. `dtype` is
// NumPy's code for an item, such as "f8" for a double, "f4" for a float or "i4" for an int32_t.
void ll_export_npy(struct ll_flow *flow, const struct ll_array *array, const char *dtype, const char *file);

// Until `ll_end_export_now`, exports and files take their present values, and leave the nodes as the run goes on. They
// stay in no node's memory and in no save, and `ledgerline fetch` gets them before the run is complete.
void ll_begin_export_now(struct ll_flow *flow);

// The files written since `ll_begin_export_now` are whole, and nothing more may be written to them.
void ll_end_export_now(struct ll_flow *flow);

// Writes a small result file that the program itself has made, the same on every node.
void ll_write_file(struct ll_flow *flow, const char *file, const void *content, size_t bytes);

// Adds a number to report.json. One that JSON lacks becomes the text "NaN", "inf" or "-inf".
void ll_report(struct ll_flow *flow, const char *key, double value);

// Shows a number under a label on the page and in `ps`, in place of its last value.
void ll_show(struct ll_flow *flow, const char *label, double value);

// Says how far the program has got, from 0 to 1, for the progress bar.
void ll_progress(struct ll_flow *flow, double share);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* LEDGERLINE_H */
