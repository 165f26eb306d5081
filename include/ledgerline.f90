! Ledgerline's interface for Fortran. Each name is documented in ledgerline.h.
! Text ends with c_null_char. Kernels are bind(c), and are passed with c_funloc. Pure ones must be recursive too.
module ledgerline
  use, intrinsic :: iso_c_binding
  implicit none

  integer, parameter :: ll_tile = c_int32_t
  integer(ll_tile), parameter :: LL_NO_TILE = -1
  integer(c_int32_t), parameter :: LL_READ = 0, LL_UPDATE = 1, LL_WRITE = 2, LL_FILL = 3
  integer(c_int32_t), parameter :: LL_BLOCKS = 0, LL_BLOCK_CYCLIC = 1, LL_WEIGHTED = 2, LL_BY_HAND = 3
  integer(c_int32_t), parameter :: LL_SUM = 0, LL_MIN = 1, LL_MAX = 2

  type, bind(c) :: ll_access
    integer(ll_tile) :: tile
    integer(c_int32_t) :: mode
  end type

  type, bind(c) :: ll_view
    type(c_ptr) :: data
    integer(c_size_t) :: bytes
  end type

  type, bind(c) :: ll_array
    integer(c_size_t) :: item_bytes, rows, tile_rows, cols = 0, tile_cols = 0
    integer(ll_tile) :: first = 0
  end type

  type, bind(c) :: ll_block
    integer(c_size_t) :: row, rows, col, cols
  end type

  type, bind(c) :: ll_placement
    integer(c_int32_t) :: kind = LL_BLOCKS
    integer(c_size_t) :: side = 1
    type(c_ptr) :: costs = c_null_ptr, groups = c_null_ptr
  end type

  type, bind(c) :: ll_reduction
    integer(ll_tile) :: first
    integer(c_size_t) :: parts, bytes
  end type

  abstract interface
    integer(c_int) function ll_kernel(views, count, arg) bind(c)
      import
      integer(c_size_t), value :: count
      type(ll_view), intent(in) :: views(count)
      type(c_ptr), value :: arg
    end function

    integer(c_int) function ll_recipe(data, block, arg) bind(c)
      import
      type(c_ptr), value :: data, arg
      type(ll_block), intent(in) :: block
    end function

    integer(c_int) function ll_fold(total, next, bytes) bind(c)
      import
      type(c_ptr), value :: total, next
      integer(c_size_t), value :: bytes
    end function
  end interface

  interface
    ! The result stands for an ll_flow.
    type(c_ptr) function ll_open() bind(c)
      import
    end function

    integer(c_int) function ll_close(flow) bind(c)
      import
      type(c_ptr), value :: flow
    end function

    subroutine ll_fail(flow, message) bind(c)
      import
      type(c_ptr), value :: flow
      character(kind=c_char), intent(in) :: message(*)
    end subroutine

    integer(c_size_t) function ll_nodes(flow) bind(c)
      import
      type(c_ptr), value :: flow
    end function

    integer(c_int64_t) function ll_group(flow, tile) bind(c)
      import
      type(c_ptr), value :: flow
      integer(ll_tile), value :: tile
    end function

    subroutine ll_place(flow, group, node) bind(c)
      import
      type(c_ptr), value :: flow
      integer(c_int64_t), value :: group
      integer(c_size_t), value :: node
    end subroutine

    integer(ll_tile) function ll_declare(flow, name, bytes, group, recipe, arg, arg_bytes) bind(c)
      import
      type(c_ptr), value :: flow, arg
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: bytes, arg_bytes
      integer(c_int64_t), value :: group
      type(c_funptr), value :: recipe
    end function

    subroutine ll_task(flow, name, kernel, accesses, count, arg, arg_bytes) bind(c)
      import
      type(c_ptr), value :: flow, arg
      character(kind=c_char), intent(in) :: name(*)
      type(c_funptr), value :: kernel
      type(ll_access), intent(in) :: accesses(*)
      integer(c_size_t), value :: count, arg_bytes
    end subroutine

    subroutine ll_declare_pure(flow, kernel) bind(c)
      import
      type(c_ptr), value :: flow
      type(c_funptr), value :: kernel
    end subroutine

    integer(c_int) function ll_read_value(flow, tile, value, bytes) bind(c)
      import
      type(c_ptr), value :: flow
      integer(ll_tile), value :: tile
      type(*), intent(inout) :: value(*)
      integer(c_size_t), value :: bytes
    end function

    subroutine ll_declare_array(flow, name, array, placement, recipe, arg, arg_bytes) bind(c)
      import
      type(c_ptr), value :: flow, arg
      character(kind=c_char), intent(in) :: name(*)
      type(ll_array), intent(inout) :: array
      type(ll_placement), intent(in) :: placement
      type(c_funptr), value :: recipe
      integer(c_size_t), value :: arg_bytes
    end subroutine

    subroutine ll_balance(flow, array, costs) bind(c)
      import
      type(c_ptr), value :: flow
      type(ll_array), intent(in) :: array
      real(c_double), intent(in) :: costs(*)
    end subroutine

    pure integer(ll_tile) function ll_at(array, i, j) bind(c)
      import
      type(ll_array), intent(in) :: array
      integer(c_size_t), value :: i, j
    end function

    type(ll_reduction) function ll_declare_reduction(flow, name, bytes, beside, count) bind(c)
      import
      type(c_ptr), value :: flow
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: bytes, count
      integer(ll_tile), intent(in) :: beside(*)
    end function

    integer(ll_tile) function ll_combine(flow, reduction, name, fold) bind(c)
      import
      type(c_ptr), value :: flow
      type(ll_reduction), intent(in) :: reduction
      character(kind=c_char), intent(in) :: name(*)
      type(c_funptr), value :: fold
    end function

    integer(ll_tile) function ll_combine_doubles(flow, reduction, op) bind(c)
      import
      type(c_ptr), value :: flow
      type(ll_reduction), intent(in) :: reduction
      integer(c_int32_t), value :: op
    end function

    subroutine ll_export(flow, tile, file, offset) bind(c)
      import
      type(c_ptr), value :: flow
      integer(ll_tile), value :: tile
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), value :: offset
    end subroutine

    subroutine ll_export_npy(flow, array, dtype, file) bind(c)
      import
      type(c_ptr), value :: flow
      type(ll_array), intent(in) :: array
      character(kind=c_char), intent(in) :: dtype(*), file(*)
    end subroutine

    subroutine ll_begin_export_now(flow) bind(c)
      import
      type(c_ptr), value :: flow
    end subroutine

    subroutine ll_end_export_now(flow) bind(c)
      import
      type(c_ptr), value :: flow
    end subroutine

    subroutine ll_write_file(flow, file, content, bytes) bind(c)
      import
      type(c_ptr), value :: flow
      character(kind=c_char), intent(in) :: file(*), content(*)
      integer(c_size_t), value :: bytes
    end subroutine

    subroutine ll_report(flow, key, value) bind(c)
      import
      type(c_ptr), value :: flow
      character(kind=c_char), intent(in) :: key(*)
      real(c_double), value :: value
    end subroutine

    subroutine ll_show(flow, label, value) bind(c)
      import
      type(c_ptr), value :: flow
      character(kind=c_char), intent(in) :: label(*)
      real(c_double), value :: value
    end subroutine

    subroutine ll_progress(flow, share) bind(c)
      import
      type(c_ptr), value :: flow
      real(c_double), value :: share
    end subroutine
  end interface
end module
