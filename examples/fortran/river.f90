! A flood wave runs down a river of linear reservoirs, in reaches of one tile each. The result is storage.npy.
! Usage: river [STEPS]

module river_kernels
  use ledgerline
  implicit none
contains
  ! The views are the reach, what leaves it in this step, and what leaves the reach above, if there is one.
  recursive integer(c_int) function route(views, count, arg) bind(c)
    integer(c_size_t), value :: count
    type(ll_view), intent(in) :: views(count)
    type(c_ptr), value :: arg
    real(c_double), pointer :: storage(:), outflow, upstream
    real(c_double) :: inflow
    integer :: cell

    call c_f_pointer(views(1)%data, storage, [views(1)%bytes / c_sizeof(inflow)])
    call c_f_pointer(views(2)%data, outflow)
    call c_f_pointer(merge(views(count)%data, arg, count == 3), upstream)
    inflow = upstream
    do cell = 1, size(storage)
      outflow = 0.5d0 * storage(cell)
      storage(cell) = storage(cell) + inflow - outflow
      inflow = outflow
    end do
    route = 0
  end function

  recursive integer(c_int) function add_up(views, count, arg) bind(c)
    integer(c_size_t), value :: count
    type(ll_view), intent(in) :: views(count)
    type(c_ptr), value :: arg
    real(c_double), pointer :: storage(:), total

    call c_f_pointer(views(2)%data, total)
    call c_f_pointer(views(1)%data, storage, [views(1)%bytes / c_sizeof(total)])
    total = sum(storage)
    add_up = 0
  end function
end module

program river
  use river_kernels
  implicit none
  integer(c_size_t), parameter :: reaches = 8, cells = 250, zero = 0, double_bytes = 8
  type(c_ptr) :: flow
  type(ll_array) :: storage, outflow
  type(ll_reduction) :: volume
  type(ll_access) :: accesses(3)
  real(c_double), target :: source, total(1)
  integer(c_size_t) :: i
  integer :: step, steps = 2000, code
  character(20) :: word

  call get_command_argument(1, word)
  if (word /= '') read (word, *) steps

  flow = ll_open()
  storage = ll_array(double_bytes, reaches * cells, cells)
  outflow = ll_array(double_bytes, reaches, 1)
  call ll_declare_array(flow, 'storage'//c_null_char, storage, ll_placement(), c_null_funptr, c_null_ptr, zero)
  call ll_declare_array(flow, 'outflow'//c_null_char, outflow, ll_placement(), c_null_funptr, c_null_ptr, zero)

  do step = 1, steps
    source = merge(10, 1, step <= 100)
    do i = 0, reaches - 1
      accesses(1) = ll_access(ll_at(storage, i, zero), LL_UPDATE)
      accesses(2) = ll_access(ll_at(outflow, i, zero), LL_FILL)
      if (i > 0) accesses(3) = ll_access(ll_at(outflow, i - 1, zero), LL_READ)
      call ll_task(flow, 'route'//c_null_char, c_funloc(route), accesses, 2 + min(i, 1_c_size_t), &
                   c_loc(source), c_sizeof(source))
    end do
  end do

  volume = ll_declare_reduction(flow, 'volume'//c_null_char, double_bytes, &
                                [(ll_at(storage, i, zero), i=0, reaches - 1)], reaches)
  do i = 0, reaches - 1
    accesses(1) = ll_access(ll_at(storage, i, zero), LL_READ)
    accesses(2) = ll_access(volume%first + int(i, ll_tile), LL_FILL)
    call ll_task(flow, 'add up'//c_null_char, c_funloc(add_up), accesses, 2_c_size_t, c_null_ptr, zero)
  end do
  if (ll_read_value(flow, ll_combine_doubles(flow, volume, LL_SUM), total, double_bytes) == 0) then
    call ll_report(flow, 'volume'//c_null_char, total(1))
  end if
  call ll_export_npy(flow, storage, 'f8'//c_null_char, 'storage.npy'//c_null_char)
  code = ll_close(flow)
  stop code, quiet=.true.
end program
