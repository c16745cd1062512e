#include "bench/store/store_benchmark.h"

int main(int argument_count, char** arguments) {
  return sidewinder::RunStoreBenchmark(argument_count, arguments, sidewinder::GetStandardLayouts());
}
