"""Prints the totals of a `./sw test` run from its JUnit reports. Exits with status 1 if anything failed."""

import argparse
import sys
from pathlib import Path
from xml.etree import ElementTree


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_directory", type=Path, help="holds STAGE.xml for each stage that ran tests")
    parser.add_argument("failed_stages", nargs="*", help="the stages that had a non-zero exit status")
    arguments = parser.parse_args()

    passed_count = skipped_count = 0
    failures = []
    for report_path in sorted(arguments.report_directory.glob("*.xml")):
        for case in ElementTree.parse(report_path).iter("testcase"):
            tags = {child.tag for child in case}
            if tags & {"failure", "error"}:
                failures.append((report_path.stem, case.get("name")))
            elif "skipped" in tags:
                skipped_count += 1
            else:
                passed_count += 1
    stages_with_failed_tests = {stage for stage, _ in failures}
    failures += [(stage, "see its output") for stage in arguments.failed_stages
                 if stage not in stages_with_failed_tests]

    for stage, description in failures:
        print(f"FAILED {stage}: {description}")
    print(f"{passed_count} passed, {len(failures)} failed, {skipped_count} skipped")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
