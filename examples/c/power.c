// The power method: the largest eigenvalue of a tiled matrix, looping until it settles. The eigenvector is x.npy.
// Usage: power [SIZE [LEAST_ITERATIONS]]

#include <ledgerline.h>
#include <math.h>
#include <stdlib.h>

enum { TILES = 8 };

// Whole rows of the matrix with the items 1 / (1 + |row - col|).
static int fill_rows(void *data, const ll_block *block, const void *arg) {
    (void)arg;
    double *item = data;
    for (size_t row = block->row; row < block->row + block->rows; row++)
        for (size_t col = 0; col < block->cols; col++)
            *item++ = 1.0 / (1.0 + fabs((double)row - (double)col));
    return 0;
}

static int fill_ones(void *data, const ll_block *block, const void *arg) {
    (void)arg;
    for (size_t i = 0; i < block->rows; i++)
        ((double *)data)[i] = 1.0;
    return 0;
}

// The views are a tile of y, its part of the sum of squares, the matrix's rows, and then every tile of x.
static int multiply(const ll_view *views, size_t count, const void *arg) {
    (void)arg;
    double *y = views[0].data, *squares = views[1].data;
    const double *a = views[2].data;
    for (size_t i = 0; i < views[0].bytes / sizeof *y; i++) {
        for (const ll_view *x = views + 3; x < views + count; x++)
            for (size_t j = 0; j < x->bytes / sizeof *y; j++)
                y[i] += *a++ * ((const double *)x->data)[j];
        *squares += y[i] * y[i];
    }
    return 0;
}

static int normalise(const ll_view *views, size_t count, const void *length) {
    (void)count;
    const double *y = views[0].data;
    double *x = views[1].data;
    for (size_t i = 0; i < views[1].bytes / sizeof *x; i++)
        x[i] = y[i] / *(const double *)length;
    return 0;
}

int main(int argc, char **argv) {
    size_t size = argc > 1 ? strtoul(argv[1], NULL, 10) : 800, tile = size / TILES;
    long least = argc > 2 ? atol(argv[2]) : 0;
    ll_flow *flow = ll_open();
    if (size % TILES != 0)
        ll_fail(flow, "the size must be a multiple of 8");

    ll_array x = {.item_bytes = sizeof(double), .rows = size, .tile_rows = tile}, y = x, a = x;
    a.cols = a.tile_cols = size;
    ll_declare_array(flow, "a", &a, NULL, fill_rows, NULL, 0);
    ll_declare_array(flow, "x", &x, NULL, fill_ones, NULL, 0);
    ll_declare_array(flow, "y", &y, NULL, NULL, NULL, 0);
    ll_tile beside[TILES];
    ll_access product[3 + TILES];
    for (size_t i = 0; i < TILES; i++) {
        beside[i] = ll_at(&y, i, 0);
        product[3 + i] = (ll_access){ll_at(&x, i, 0), LL_READ};
    }
    ll_reduction squares = ll_declare_reduction(flow, "squares", sizeof(double), beside, TILES);

    double length = 0, before = -1;
    for (long iteration = 0; iteration < least || fabs(length - before) > 1e-13 * length; iteration++) {
        for (ll_tile i = 0; i < TILES; i++) {
            product[0] = (ll_access){ll_at(&y, i, 0), LL_WRITE};
            product[1] = (ll_access){squares.first + i, LL_WRITE};
            product[2] = (ll_access){ll_at(&a, i, 0), LL_READ};
            ll_task(flow, "multiply", multiply, product, 3 + TILES, NULL, 0);
        }
        double total;
        if (ll_read_value(flow, ll_combine_doubles(flow, &squares, LL_SUM), &total, sizeof total) != 0)
            break;
        before = length;
        length = sqrt(total);
        ll_show(flow, "eigenvalue", length);
        for (size_t i = 0; i < TILES; i++) {
            ll_access accesses[] = {{ll_at(&y, i, 0), LL_READ}, {ll_at(&x, i, 0), LL_FILL}};
            ll_task(flow, "normalise", normalise, accesses, 2, &length, sizeof length);
        }
    }
    ll_report(flow, "eigenvalue", length);
    ll_export_npy(flow, &x, "f8", "x.npy");
    return ll_close(flow);
}
